# archive-1015: On exFAT, `add` refuses a folder whose files were moved out if no record of mounts tells

Status: open.

**Found by.** It was admitted with [archive-1014](archive-1014.md).

**How it showed.** `add` exits with 2 if the tree is only a subfolder of the disk, or if `fb212bf2` or an earlier release added it last.

**Cause.** Such a revision has no [record](../mounts.md), and the folder looks like an old, empty mount point.

**Fix.** None. To drop the guess on every FUSE disk would save an unmounted disk there as deleted, which is worse than a refusal.

**Cost.** None.

**Test.** `TestAFolderOfAnExFATDiskMayBeEmptiedByMovesWhereNoRecordTells` in `archive`.
