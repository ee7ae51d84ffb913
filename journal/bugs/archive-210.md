# archive-210: A `move` that reached only members who had missed a prune published the pruned revisions again

Status: fixed.

**Found by.** A trial of moves, on the real programs.

**How it showed.** A block was deleted and pruned while two members were off, and was moved. A second run reached only those two. It wrote all thirty pruned revisions above the tombstone, and then the tombstone again. Strangers could read them by their numbers, and for a while as the newest.

**Cause.** A run wrote every listed revision that had no copy. It could not tell one that an earlier run had missed from one that an earlier run had known to be pruned.

**Fix.** A run whose cohort is unsure only adds to the end of a block. It writes no revision that is older than one that has been moved, and names the block instead. A run in which t members vouch for their lists is shown every order to prune that was saved, and writes what is still owed. If the short run comes first, nothing shows it the prune: that is [archive-214](archive-214.md).

**Cost.** While a cohort is unsure, a revision that an earlier run passed over is not moved. If its members are gone for good, the owner must `get` that revision from the old network. Where only a handover is in doubt, `--accept-handover` lifts this, and with it the protection.

**Test.** `TestAMoveThatMissesAPruneDoesNotUndoIt` and the random histories of `TestMovesThatKnowTheirListsToBeShortUndoNothing` in `client`.
