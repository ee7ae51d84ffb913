# archive-6210: `restore` destroyed an edit that kept the file's size and time

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Two files were edited in place during the download. Both edits were lost, with exit code 0.

**Cause.** The earlier verdict was trusted if the inode, size and time were the same.

**Fix.** The bytes are read again. See [the options](../restoring.md#an-edit-during-the-restore).

**Cost.** One more reading of each file that is replaced or deleted.

**Test.** `TestAnEditThatKeepsSizeAndTimeIsKept` in `archive`.
