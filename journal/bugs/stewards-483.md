# stewards-483: An expired invitation works again if three stewards of four set their clocks back

Status: fixed. Listed as `K22`.

**Found by.** It was admitted before, and had no test.

**How it showed.** An invitation that was refused as expired admits. That breaks P72 and P74.

**Cause.** Invitations are judged by the stewards' clocks, so that a false step ahead spoils none for good. See [the decision](../clocks.md).

**Fix.** From level 6, an invitation has also expired if the ledger's date, which never goes back, is past its expiry, and so is at least one steward's clock. No one steward can move the date. If every clock goes back, the bug remains: see [stewards-700](stewards-700.md).
To remember the invitations that were refused was not built. It would miss any that nobody had tried, and a refused transaction does not change the ledger.

**Cost.** A new level, below which the bug remains. Three clocks that are set back look like three that are put right. So once the date has followed a false step ahead, invitations that expire before it are refused until the last steward's clock is right too, or that steward is replaced. The refusal names it.

**Test.** `TestAnExpiredInvitationStaysExpiredWhenClocksAreSetBack` in `internal/protocol/ledger`.
