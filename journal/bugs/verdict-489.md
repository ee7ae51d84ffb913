# verdict-489: `findings` goes on calling a mended revision lost if the one peer that alleged the loss has lost its seat

Status: open.

**Found by.** It is what [verdict-370](verdict-370.md) had left.

**How it showed.** The allegation stays open after the revision is back. That goes against P77.

**Cause.** Only the peer that made an unconfirmed allegation is reminded of it.

**Fix.** None has been tried. The ledger could drop it when that peer loses its seat, which needs a new level.

**Cost.** None.

**Test.** `TestAnAllegationCanEndAfterItsPeerHasLeft` in `internal/protocol/ledger`.
