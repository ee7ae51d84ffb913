# reads-5: A move that had been stopped could later exit with 0 on an older revision

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** One member listed and served an old revision that the others lacked. The move wrote it, and was stopped before it wrote the newest again. In the next run nobody listed that revision, and the move succeeded with it on top.

**Cause.** A move knew its own writes only by their content. It took any other for the owner's later work, and left it.

**Fix.** A move marks the id of each write that it means to follow with a newer one. A block that ends on such a write is unfinished, whatever the old network lists.

**Cost.** None.

**Test.** `TestAMoveDoesNotTakeItsOwnUnfinishedWorkForTheOwners` in `e2e`.
