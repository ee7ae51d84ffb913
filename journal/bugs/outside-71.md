# outside-71: Tests of a founded network wrote before it had a cohort

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With some processes paused for a few tenths of a second, the first `put` of two tests in `cmd/lanternpost` was refused: no node showed the way to the block's cohort.

**Cause.** A fault of the tests. They started the first peer, registered a collection and wrote, and so counted on the first charter being issued sooner than a registration ends. Two other waits there were as loose: one asked a gateway for its metrics without waiting for it to listen, and one went on after ten seconds whether or not a peer had noted that it was leaving.

**Fix.** Each waits for the state that it needs, and fails if that never comes. The first write must still succeed at its first attempt.

**Cost.** None.

**Test.** `TestLastHolderDoesNotLeaveUntilThereIsSomeoneToTakeOver`, `TestEveryDaemonHasMetricsAndStructuredLogs` and `TestALeaveGoesOnAfterARestart` in `cmd/lanternpost`. An independent review agrees that they are as strict as before, and saw the last one fail when a peer kept no note of its leave.
