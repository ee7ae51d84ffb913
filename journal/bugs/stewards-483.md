# stewards-483: An expired invitation works again if three stewards of four set their clocks back

Status: fixed. Listed as `K22`.

**Found by.** It was admitted before, and had no test.

**How it showed.** An invitation that was refused as expired admits. That breaks P72 and P74.

**Cause.** Invitations are judged by the stewards' clocks, so that a false step ahead spoils none for good. See [the decision](../clocks.md).

**Fix.** From level 7, invitations go by [a clock that never falls](../clocks.md#the-invitations-clock).

**What was tried and thought before.** One was tried in `3283800a`, and taken out. An invitation had also expired if the ledger's date, which never goes back, was past its expiry, and so was at least one steward's clock. An independent test showed two faults on the real programs.

- It missed an invitation that expired during a long outage, after which the date is held back. One that expired after the step admitted late, since the date then runs at half speed.
- It broke P74: one clock that was left ahead had valid invitations refused. See [stewards-900](stewards-900.md).

A narrower rule would not keep P74 either. Three right clocks that are set back give the stewards the same readings and messages as three that are put right, of four that were ahead. P72 has the invitation refused in the first case, and P74 has it admit in the second.
To remember the invitations that were refused was not built. It would miss any that nobody had tried, and a refused transaction does not change the ledger.

**Cost.** P74 gives way to P72: after a false step ahead, invitations expire early until the stewards vote for `accept-clocks`. Below level 7 the bug remains.

**Test.** `TestAnExpiredInvitationStaysExpiredWhenClocksAreSetBack` in `internal/protocol/steward/ledger`.
