# archive-191: A file that was too large for the disk stopped a whole restore

Status: fixed.

**Found by.** It was a lead from the work on other fixes, and a test confirmed it.

**How it showed.** A disk refused one file with EFBIG, as FAT32 does at 4 GiB. The restore ended there, and would do so each time, so the rest of the folder did not come back.

**Cause.** Only refusals of names and links were taken to concern one entry.

**Fix.** Such a file is named and left out, its draft is removed, and the rest are restored. The exit code is 1. A full disk still ends the restore.

**Cost.** None.

**Test.** `TestAFileThatIsTooLargeForTheDiskDoesNotStopARestore` in `archive`.
