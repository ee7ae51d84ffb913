# archive-920: `add` misses an unmounted disk behind a marker file if no record tells of it

Status: fixed.

**Found by.** It was admitted with [archive-870](archive-870.md).

**How it showed.** A disk is not mounted, and its mount point holds a file such as `NOT_MOUNTED`. `add` saves the tree without the disk's files if the last revision has no [record of mounts](../mounts.md), as those up to `fb212bf2` have not, or if the bare folder is still a bind mount. The files stay in the older revisions.

**Cause.** `add` then sees an old folder with other files in it, just as it does in the second of two releases of a site.

**Fix.** The fix of [archive-625](archive-625.md) refused such folders, and was taken out because it [refused ordinary trees](archive-870.md). Now `add` [refuses any subfolder](../mounts.md) that has lost files and keeps none as it was, and `--remove` confirms it.

**Cost.** The second of two releases of a site needs that flag.

**Test.** `TestAFolderThatHasLostFilesAndKeepsNoneIsRefused` in `archive`.
