# archive-185: A private folder whose entry was lost was restored open to all

Status: fixed.

**Found by.** A trial of folders and moves, on the real programs.

**How it showed.** A folder was saved with the permissions 0700, and the page of the index that had its entry could not be had. The restore made it with 0755, and put its files in it.

**Cause.** The restore has to guess the permissions of such a folder, and guessed the usual ones.

**Fix.** It makes the folder private. A later run that can read the entry gives it the saved permissions.

**Cost.** A folder that was open to all is private until then.

**Test.** `TestAFolderWhoseEntryIsLostIsRestoredPrivate` in `archive`.
