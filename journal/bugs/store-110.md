# store-110: A peer with no free inodes refused every write, and never counted as full

Status: fixed.

**Found by.** A trial of the fixes to the store, on the real programs.

**How it showed.** Three members of a cohort ran out of inodes. Every `put` then failed with exit code 6, while the verdict was `ok` and three peers with room never got the seats. When a healthy member was restarted, the verdict became `damaged`, and a gap was opened and written off although nothing was lost.

**Cause.** After a refused write, the store tries the disk to see whether it works again. It did so by appending to its last file, which needs no inode. So the refusal was forgotten at once. The members gave permits, and the ledger took them for members with room that could not finish a handover.

**Fix.** If the last try to begin a file has failed, the store also makes and removes an empty file named `probe`, and is full until that works. The name is no segment's, so a crash that leaves the file does no harm. Meanwhile the store still gives permits for changes that make room, as far as its last file can take them (see [store-90](store-90.md)).

**Cost.** Such a peer loses its seats as any full one does, and reports `corruption`, as one does whose disk takes no writes. A store finds out only when it first needs a new file, so one write can still end with exit code 6.

**Test.** `TestAStoreWithNoFreeInodesIsFullUntilItHasOne` and `TestAPowerCutWhileAStoreLooksForAFreeInodeLosesNothing` in `internal/storage/store`.
