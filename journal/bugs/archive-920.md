# archive-920: `add` misses an unmounted disk behind a marker file if no record tells of it

Status: open.

**Found by.** It was admitted with [archive-870](archive-870.md).

**How it showed.** A disk is not mounted, and its mount point holds a file such as `NOT_MOUNTED`. `add` saves the tree without the disk's files if the last revision has no [record of mounts](../mounts.md), as those up to `fb212bf2` have not, or if the bare folder is still a bind mount. The files stay in the older revisions.

**Cause.** `add` then sees an old folder with other files in it, just as it does in the second of two releases of a site.

**Fix.** The fix of [archive-625](archive-625.md) refused such folders, and was taken out because it [refused ordinary trees](archive-870.md). Nothing on the disk or in such a revision tells the two apart. For bind mounts the record would have to name each disk, which changes its format, and a disk's device number can change at any boot.

**Cost.** None.

**Test.** `TestAMountPointWithAMarkerIsKnownWhereNoRecordTells` in `archive`.

**Meanwhile.** Add each tree once with its disks mounted. In a container, keep the bare mount point empty.
