# archive-6901: A stopped import left in force a prune that had been cancelled

Status: fixed.

**Found by.** An independent test on real processes.

**How it showed.** An import was interrupted between a prune and its cancel. `gc` erased by the prune, and no later import could put the revision back.

**Cause.** Each of the owner's orders was given in force, though the history showed that it had ended.

**Fix.** An order that a later revision ends is copied as void. So is one beneath a lost proof, which may be that of a cancel.

**Cost.** After `--publish-incomplete` over a lost proof, the owner gives such an order again.

**Test.** `TestAStoppedImportLeavesNoOrderInForceThatItsHistoryEnds` in `client`.
