# archive-870: `add` took an old subfolder with other files in it for an unmounted disk

Status: fixed.

**Found by.** An independent test of the fix of [archive-625](archive-625.md), on the real programs. No release had it.

**How it showed.** `add` exited with 2 for the second of two releases of a site that were both on disk, and after a subfolder's only file was rotated during an upload.

**Cause.** The fix of [archive-625](archive-625.md) widened the guess by a folder's age to folders that are not empty.

**Fix.** The guess takes only empty folders again, and the [record of mounts](../mounts.md) does the rest.

**Cost.** A mount point that holds a marker [is missed](archive-920.md) if the last revision has no record, or if it is still a bind mount.

**Test.** The record of mounts has since given way to [a simpler rule](../mounts.md). `TestAFolderThatHasLostFilesAndKeepsNoneIsRefused` in `archive` tests that.
