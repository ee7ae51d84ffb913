# stewards-130: Stewards with full disks went on leasing and saved no marks, so old backups passed after their restart

Status: fixed. The spare file, and its tests, have since given way to the log of [stewards-135](stewards-135.md).

**Found by.** A trial of the operator's tools, on the real programs.

**How it showed.** Three members were backed up, the disks of all four stewards were filled, and a write was saved. Half a minute later the members were killed, the stewards were restarted with room, and the three came back from their backups. No store took a new id. A strict read gave the old revision with no gap, and a write on condition of that revision succeeded.

**Cause.** Saving the marks took a new file, and a failure was only logged. The stewards renewed leases for as long as their disks were full, with the marks only in memory.

**Fix.** A steward keeps a second file, `marks.spare`, as large as `marks`. On a full disk it writes over that, and the two change places by renaming. If a save fails all the same, or takes four leases, it grants no lease until a save succeeds. That alone would not have done, since a write may come in the lease that is still running.

**Cost.** One more file in a steward's folder. Writes stop while a third of the stewards cannot save the marks, and come back within about a lease of the repair. That is so on a disk that takes no writes, and on a full one that copies on write or whose marks have outgrown the spare file. In those cases a backup that lacks only the last two leases before the writes stopped, or six if the disks hung, still passes if the stewards restart before they can save.

**Test.** `TestAStewardWithAFullDiskGoesOnSavingMarks` and `TestAStewardThatCannotSaveMarksGrantsNoLease` in `internal/steward`. `TestASaveOfMarksThatHangsCountsAsFailed` and `TestMarksOutlastACrashWhileTheirFilesChangePlaces` need the new code.
