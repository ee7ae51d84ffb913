# writes-62: The error for a deleted block could misdescribe a gap, through a data race

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test, also with the race detector. A read had a gap whose terms were still being looked for. A late member then showed read-repair the next term, and the error said that terms "before 0" had been written off. The kind of error was right.

**Cause.** `Get` words its error for a tombstone after it has started read-repair in the background. Both used the read's route, which read-repair may replace.

**Fix.** A reading keeps the route that it was judged by.

**Cost.** None.

**Test.** `TestReadRepairDoesNotChangeWhatAReadingSaysOfItsGap` in `internal/protocol/client/quorum`.
