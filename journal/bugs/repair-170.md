# repair-170: Two liars could put off the report of a loss for good by making rounds long

Status: fixed. The fix for [repair-140](repair-140.md) brought it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. Two liars claimed a page of lost revisions, and trickled a refusal of each for as long as a call may last. Every round took over seven hours. Writes kept the rests between sweeps short, and no loss was reported in two days.

**Cause.** A round that took over an hour was taken for a pause, and counted for no revision.

**Fix.** A member notes that it is running whenever one of a round's waits ends. Only over an hour between two of those is a pause, and no call may last that long.

**Cost.** None. Such liars still delay the report, since it takes two sweeps: in the test it comes after 31 hours, and a restart in that time begins the wait again.

**Test.** `TestLiarsThatMakeRoundsLongDoNotPutOffTheReportOfALoss` in `internal/protocol/peer/repair`.
