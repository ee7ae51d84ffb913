# archive-64: After a prune in the new network, `move` exited with 0 though an old revision had never been moved

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** One run could not move the oldest revision, because nobody served or listed it. The owner pruned the block, even so as to drop nothing, and the next run said that all was there. The same happened if the owner had put the newest content by hand and pruned it before any move. In another order, a revision that had been pruned came back.

**Cause.** The fix of [archive-52](archive-52.md) took everything before the oldest kept revision as pruned, whether or not the new network had ever had it. A revision that was moved late bore the mark of a newer one, which was then owed again.

**Fix.** The id of each write also says which old revisions were moved before it, and a prune excuses those only if they are all that the old network lists before it. A late write has no such mark, and equal content is no longer taken for one. Otherwise the move writes nothing of that block, and names it.

**Cost.** `move` exits with 4 for a block of several revisions that was pruned after an earlier release had moved it, or down to a late write or to an earlier order to prune.

**Test.** `TestAPruneDoesNotExcuseWhatWasNeverMoved`, `TestAPruneThatKeepsALateRevisionIsNotUndone` and `TestAMoveThatSucceedsLeavesNothingBehindAndUndoesNothing` in `client`. The last runs random histories, and found this at its seeds 70 and 88.
