# archive-52: Running `move` again published what had been pruned in the new network

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The pruned revisions came back, with exit code 0. If the owner had gone back to an old text and pruned the rest, the text that they had undone came back as the newest.

**Cause.** A move took every old revision that the new log lacked for one that it had yet to write.

**Fix.** The id of each write of a move says which old revision it is, and which were moved before it ([archive-64](archive-64.md)). So the oldest revision that a prune keeps says which old ones went with it, and those are left out. If that revision does not show this, the move writes nothing and names the block.

**Cost.** A block that was pruned down to the owner's own writes makes `move` exit with 4, as it mostly did before. So does one that an earlier release moved, if it has been pruned since.

**Test.** `TestMovingAgainAfterAPruneBringsNothingBack` and `TestAPruneDoesNotHideWhatAMoveStillOwes` in `e2e`.
