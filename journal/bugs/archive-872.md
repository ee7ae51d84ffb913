# archive-872: At a spent quota, `add` of an unchanged disk exited with 2

Status: fixed.

**Found by.** An independent test of the fix of [archive-625](archive-625.md), on the real programs. No release had it.

**How it showed.** `fb212bf2` had added a mounted disk, and the quota was then spent. The same `add` failed, though nothing had changed.

**Cause.** `add` failed if it could not save the [record of mounts](../mounts.md), even with no revision to save.

**Fix.** That failure stops only a new revision. Otherwise `add` succeeds, and says that the record was not saved.

**Cost.** The revision stays without a record until an `add` can save one.

**Test.** The record of mounts has since given way to [a simpler rule](../mounts.md). `TestAFolderThatHasLostFilesAndKeepsNoneIsRefused` in `archive` tests that.
