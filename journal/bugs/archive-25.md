# archive-25: `move` published pruned revisions again

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** One member had kept a pruned revision, and it appeared in the new network.

**Cause.** Nothing in the move read the orders to prune.

**Fix.** The listing leaves out every revision that is below an order among those that it found.

**Cost.** None.

**Test.** `TestAMoveLeavesOutWhatWasPruned` in `e2e`.
