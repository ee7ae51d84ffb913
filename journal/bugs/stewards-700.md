# stewards-700: An expired invitation works again if every steward's clock is set back

Status: fixed.

**Found by.** The work on [stewards-483](stewards-483.md).

**How it showed.** In a test of the ledger, an invitation that has expired admits once all four clocks are a day behind. That breaks P72.

**Cause.** Invitations are judged by the stewards' clocks, so that a false step ahead spoils none for good.

**Fix.** From level 7, invitations go by [a clock that never falls](../clocks.md#the-invitations-clock).

**What was tried and thought before.** None can exist while P74 holds. Clocks that were a day ahead from the founding and are put right give the stewards the same readings and messages, and then the invitation must admit. To go by the latest time ever shown would refuse every invitation with an expiry for as long as the clocks were once ahead, which can be years.

That was tried, with the ledger's date as the latest time. The marked test passed, and `TestWrongClocksJudgeNoInvitationForGood` and `TestOneClockThatIsLeftAheadSpoilsNoInvitation` failed, with valid invitations refused.
Only evidence from outside the stewards' clocks could tell the two cases apart, such as the peers' clocks. To judge by that changes a rule of the ledger, so it takes a new level.

**Cost.** P74 gives way to P72: after a false step ahead, invitations expire early until the stewards vote for `accept-clocks`. Below level 7 the bug remains.

**Test.** `TestAnExpiredInvitationStaysExpiredWhenEveryClockIsSetBack` in `internal/protocol/steward/ledger`.
