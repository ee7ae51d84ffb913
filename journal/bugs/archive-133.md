# archive-133: One link stopped a whole restore to a disk that has no links

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A restore to an exFAT disk ended at the folder's first symbolic link, with exit code 1, and no further run got past it. So did a file with a colon in its name.

**Cause.** Any error of the disk was taken to concern the whole restore.

**Fix.** A link, or a file's name, that the disk refuses is left out and named, and the rest is restored. The exit code is 1. A draft that somebody has removed is [not taken for such a refusal](archive-141.md).

**Cost.** None. A folder whose own name the disk refuses [still stopped the restore](archive-150.md).

**Test.** `TestADiskWithoutLinksGetsAllTheFiles` in `archive`. Both cases were run again on a real exFAT disk.
