# archive-6: `restore` exited with 0 and left an empty or partial file under the real name

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Two restores into one folder overlapped, or the stored folder held the leftover of a killed restore. One of them succeeded with a file of 0 or 1,000 bytes.

**Cause.** The temporary name followed from the file's name. One writer removed and remade it, and the other renamed that unfinished file into place.

**Fix.** Each draft has a random name, and its maker holds a lock on it. A restore removes the drafts that nobody has locked from each folder that it enters, unless the stored folder has that path.

**Cost.** A restore reads the names in each folder that is there already.

**Test.** `TestARestoreThatSucceedsBesideAnotherHasWrittenWholeFiles`, `TestAFolderWithAKilledRestoresLeftoverComesBackExactly` and `TestARestoreRemovesAbandonedDraftsAndNoOthers` in `archive`.
