# archive-48: Deleting the first block of the list of folders gave a short list that was called fresh

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** After `delete .lanternpost/folders`, which any writer may run, `ls` showed 71 of over 120 folders with no warning.

**Cause.** A deleted volume passed for one that had never been written, so the later volumes were not read either.

**Fix.** A deleted volume counts as having a gap, until the owner runs `add --mend-list`. A writer can still put another list in its place, as it can replace any folder, and `log` shows that.

**Cost.** None.

**Test.** `TestADeletedListOfFoldersHasAGap` in `archive`.
