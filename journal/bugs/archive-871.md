# archive-871: A record of mount points outlived `add --replace` of a plain copy

Status: fixed.

**Found by.** An independent test of the fix of [archive-625](archive-625.md), on the real programs. No release had it.

**How it showed.** A disk was added, and then its copy with `--replace`. Once a file was deleted from the copy, `add` exited with 2.

**Cause.** The copy has the same index, and so the same [record](../mounts.md), which a tree without mounts left alone.

**Fix.** `add --replace` of such a tree over a folder empties the record under each of its names. If it cannot, it warns and goes on.

**Cost.** Three small reads at once in such an `add`, which waits out a timeout if one of their cohorts is stalled.

**Test.** The record of mounts has since given way to [a simpler rule](../mounts.md). `TestAFolderThatHasLostFilesAndKeepsNoneIsRefused` in `archive` tests that.
