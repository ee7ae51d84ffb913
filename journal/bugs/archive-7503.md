# archive-7503: Overlapping syncs called saved files kept

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Of 30 runs of `restore --sync` that overlapped, 19 exited with 1 and named files that were not even there.

**Cause.** A file that the other run removed between its stat and its reading counted as unreadable, and so as never saved. So did one in whose place a folder had come. The other run's marker could also go during the last comparison, which then failed.

**Fix.** After a reading that fails, the path is looked at again. A file that has gone is in nothing's way, and a comparison passes over a marker that has gone.

**Cost.** One more stat for a file that cannot be read.

**Test.** `TestAFileThatAnotherSyncTakesAwayIsNotKept` and `TestAMarkerThatAnotherSyncTakesAwayEndsNoComparison` in `archive`.
