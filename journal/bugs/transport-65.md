# transport-65: A crowd's slowest reads now and then waited too long for one cache

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `TestACrowdOfAnySizeIsServedQuicklyWhileItsBlockIsRewritten` failed one run of 160, with a p99 of 430 ms against 400. Its crowd of the cohort's own size, run alone, went over in 4 runs of 1,839.

**Cause.** When the lines grow, several caches are new at once, and each fetches its piece only when a reader asks. One whose parent is dead takes 350 ms. The reader should hedge after 140 ms, but it added the members' queues to that wait, which a hedge to another cache does not meet. It also took the other new caches' waits for a sign that its own line was slow, and so waited 300 ms.

**Fix.** The wait for a cache leaves out the members' queues, and grows no more once most of the pieces have come, since those have measured the reader's line. The waits for other sources are as they were.

**Cost.** That crowd sends 0.6% more requests. A new reader on a line of a few Mbit/s hedges its first read of a hot block sooner, within its budget: in a scripted fetch it sent 15 requests in place of 8, and finished no later.

**Test.** `TestCachesThatWaitedForTheirPiecesDoNotPutOffTheHedgeOfAnother` in `internal/protocol/common/gather` plays a traced read, and `TestEveryCrowdIsServedQuicklyThoughACacheWaitsForItsPiece` in `internal/peer/hot` plays thirty crowds. Since the fix, none of 2,500 such crowds has gone over. An independent review agrees that the second lost only its mark.
