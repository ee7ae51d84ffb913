# archive-69: `move` undid the owner's deletion of a block

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A block had once been deleted in the old network, and written again. The owner deleted it in the new network before its move was complete. The next run published the newest old content over that, and exited with 0.

**Cause.** A move recognised its own writes by their content, and all deletions have the same.

**Fix.** Every write of a move bears a mark in its id. A deletion without one is the owner's, unless the old history ends on a deletion too. The same now goes for any other write ([archive-70](archive-70.md)). The move then leaves the block alone, and names it if it is not all there.

**Cost.** If an earlier release moved a deletion last, and a newer old revision turns up afterwards, `move` exits with 4 until the owner puts that content.

**Test.** `TestAMoveDoesNotUndoTheOwnersDeletion` in `client`.
