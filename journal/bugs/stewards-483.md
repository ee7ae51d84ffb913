# stewards-483: An expired invitation works again if three stewards of four set their clocks back

Status: open. Listed as `K22`.

**Found by.** It was admitted before, and had no test.

**How it showed.** An invitation that was refused as expired admits. That breaks P72 and P74.

**Cause.** Invitations are judged by the stewards' clocks, so that a false step ahead spoils none for good. See [the decision](../clocks.md).

**Fix.** None is known. The ledger cannot tell a clock that is set back from one that is put right.

**Cost.** None.

**Test.** `TestAnExpiredInvitationStaysExpiredWhenClocksAreSetBack` in `internal/protocol/ledger`.
