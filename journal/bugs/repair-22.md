# repair-22: A liar that took each batch slowly held up the offers to the honest members

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** With one member that took 2.7 s over each batch, the others waited over four minutes for one page of strays.

**Cause.** A former member offered a whole page to one member after another, and first to the one that had answered its survey first.

**Fix.** The next batch goes to the member that has been waited for least. The last f get as long as the others took, and what the page would take at 1 Mbit/s on top.

**Cost.** A member whose line gives repair under 1 Mbit/s may get the rest of a page in a later sweep, or from its neighbours.

**Test.** `TestAMemberThatTakesOffersSlowlyHoldsUpNoOther` in `internal/protocol/peer/repair`.
