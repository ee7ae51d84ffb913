# sim-11: A peer that was recruited as a cache, and never read, kept that in memory for good

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The caches' tests once checked that nothing is kept after a crowd has gone. When that check was put back, peers kept up to 29 permissions and rings. Their number was bounded, and they held no bytes of blocks.

**Cause.** The sweep freed memory only after a piece had been asked for.

**Fix.** A permission or a ring also starts the sweep's wait.

**Cost.** A member whose block is hot, and that is asked for no piece, works out its ring every three seconds and not every ten.

**Test.** Every test in `internal/peer/hot` ends with that check. `TestQueriesAloneMakeNobodyFetchAnything` is one that failed.
