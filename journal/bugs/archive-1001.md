# archive-1001: `add` saved a disk's files as deleted if its mount point had become a link

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** The disk was mounted elsewhere, with a link left in its old place. `add` exited with 0, and the newest revision had only the link.

**Cause.** The search for the last revision's entries followed links, and the upload does not.

**Fix.** An entry behind a link counts as missing, so the [record of mounts](../mounts.md) is read.

**Cost.** `add` looks at the folders above each folder of the last revision.

**Test.** The record of mounts has since given way to [a simpler rule](../mounts.md). `TestAFolderThatHasLostFilesAndKeepsNoneIsRefused` in `archive` tests that.
