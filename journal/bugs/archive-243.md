# archive-243: After a write-off in the new network, `move` brought pruned revisions back

Status: fixed. It is what [archive-233](archive-233.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** The owner pruned a block after a whole move, the new cohort lost its disks, and the owner wrote the block again. `move` then copied the pruned revision anew, with exit code 0 and no flag. In the same way it wrote the old drafts of the list of folders over a list that had been merged and mended, so that `ls` was short if that run was stopped.

**Cause.** It asked only whether revisions might have been lost after the newest, and not before it.

**Fix.** Any gap in the block's log counts.

**Cost.** In a cohort that has lost terms, every run that has more to write needs `--accept-gap`, and not only the first.

**Test.** `TestAMoveDoesNotBringBackWhatALostOrderHadPruned` in `e2e/outside`.
