# transport-65: A crowd's slowest reads now and then wait too long for one cache

Status: open. We traced it, and have tried no fix.

**How it showed.** `TestACrowdOfAnySizeIsServedQuicklyWhileItsBlockIsRewritten` failed one run of 160, with a p99 of 430 ms against 400. Its crowd of the cohort's own size, run alone, went over in 4 runs of 1,839.

**Cause.** In every slow read that we traced, one cache took 300 to 360 ms, probably while it waited for its own piece. Other slow pieces had meanwhile stretched the reader's wait before a hedge to about 300 ms.

**Fix.** None yet. It would change how every reader hedges.

**Cost.** None.

**Test.** `TestEveryCrowdIsServedQuicklyThoughACacheWaitsForItsPiece` in `internal/peer/hot` is marked, and mostly passes. The test that first showed it is not marked.

**Meanwhile.** When a crowd reads a large block that is being rewritten, one read in a hundred can take a little over 0.4 s; the answers are right, so allow for the wait.
