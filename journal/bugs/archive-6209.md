# archive-6209: `restore --sync` deleted a file on the word of an unconfirmed log

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Only two members were reached, who had missed a prune. The file was deleted, and `gc` erased its last copy.

**Cause.** The doubt was noted, and the list was used all the same.

**Fix.** An unconfirmed log is asked for again, and then shows nothing: the files are kept, and the exit code is 4.

**Cost.** While too few members answer, a mirror gets new files, but replaces and deletes none.

**Test.** `TestNothingIsRemovedOnTheWordOfAnUnconfirmedLog` in `archive`.
