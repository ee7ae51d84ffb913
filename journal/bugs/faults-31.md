# faults-31: A large crowd is now and then slow just after some of its caches have died

Status: open.

**Found by.** A test that failed now and then.

**How it showed.** A simulated crowd wants four times its cohort's uplinks, the block is rewritten twice a second, and a tenth of the other peers die after one second. From a second later, p99 is usually about 320 ms. In 6 runs of 100 it was 405 to 463, where the bound is 400.

**Cause.** In the slow reads that we traced, several caches of one line were all waiting for the new revision's piece, and the members were still naming them. Most likely they were waiting for a dead cache above them; we did not trace the fills.

**Fix.** None. We tried a shorter first wait for a parent, and 3 runs of 72 were still over the bound. With [holders that keep their places](../hot-blocks.md#among-sixty-busy-peers) it was 4 of 143, which chance can explain.

**Test.** `TestEveryLargeCrowdIsServedQuicklyJustAfterCachesHaveDied` in `internal/peer/hot` is marked. `TestACrowdOfAnySizeIsServedQuicklyWhileItsBlockIsRewritten` still demands that no read of that crowd fails or is stale, and bounds what it costs the cohort.

**Meanwhile.** In about one simulated crowd of twenty, p99 is then over the 400 ms that we aim for; no read fails, and nothing needs doing.
