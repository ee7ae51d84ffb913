# stewards-483: An expired invitation works again if three stewards of four set their clocks back

Status: open. Listed as `K22`.

**Found by.** It was admitted before, and had no test.

**How it showed.** An invitation that was refused as expired admits. That breaks P72 and P74.

**Cause.** Invitations are judged by the stewards' clocks, so that a false step ahead spoils none for good. See [the decision](../clocks.md).

**Fix.** None can exist while P74 holds. In one run the clocks are right, an invitation expires, and three clocks are set back a day. In the other all clocks but the inviter's have been a day ahead from the start. The same invitation then has a day left when the stewards refuse it, and three clocks are put right.
Every steward reads the same clocks and gets the same messages in both, so running time does not tell them apart either. P72 has the invitation refused in the first, and P74 has it admit in the second. To go by the latest time ever shown would refuse every invitation with an expiry for as long as the clocks were once ahead, which can be years.
An independent review found that this holds, but named a partial cure that has not been tried: to remember the invitations that have been refused as expired.

**Cost.** None.

**Test.** `TestAnExpiredInvitationStaysExpiredWhenClocksAreSetBack` in `internal/protocol/ledger`.
