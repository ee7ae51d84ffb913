# archive-6218: `restore --sync --overwrite` emptied another disk that was mounted in its target

Status: fixed.

**Found by.** Reading the code.

**How it showed.** A mount point that the revision lacked was emptied like any other folder.

**Cause.** Nothing asked whether a folder was a mount point.

**Fix.** Such a folder is named and not entered. One that the revision has is still a part of the mirror.

**Cost.** None.

**Test.** `TestASyncDeletesNothingOnAnotherDisk` and `TestASyncDeletesNothingInAFolderThatIsBoundIntoItsTarget` in `archive`.
