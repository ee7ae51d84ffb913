# archive-7503: Overlapping syncs called saved files kept

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Of 30 runs of `restore --sync` that overlapped, 19 exited with 1 and named files that were not even there.

**Cause.** A file that the other run removed between its stat and its reading counted as unreadable, and so as never saved. So did one in whose place a folder had come.

**Fix.** After a reading that fails, the path is looked at again. A file that has gone is in nothing's way.

**Cost.** One more stat for a file that cannot be read.

**Test.** `TestAFileThatAnotherSyncTakesAwayIsNotKept` in `archive`.
