# archive-90: `move --accept-gap` took the gap off the list of folders

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In the old network `ls` said that folders might be missing. After the move it gave the same list, as fresh, to every reader. So a folder that had been moved, but whose entry was lost, was left out in silence.

**Cause.** Such a gap shows in the old cohort's charter, or in a proof ([archive-55](archive-55.md)), and a move carries only the bytes.

**Fix.** A move that accepts a gap leaves the mark of one in a supplement, as soon as the list has been moved. It does not succeed without that.

**Cost.** The new list has a gap whichever old cohort had one, until `add --mend-list`. Another run of the move gives it the gap again. If a lost term comes back with more revisions of that supplement, the next run names it as a block that the owner has written.

**Test.** `TestAMoveKeepsTheGapOfTheListOfFolders` in `e2e/outside`.
