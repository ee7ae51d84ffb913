# faults-31: A large crowd is now and then slow just after some of its caches have died

Status: fixed.

**Found by.** A test that failed now and then.

**How it showed.** A simulated crowd wants four times its cohort's uplinks, the block is rewritten twice a second, and a tenth of the other peers die after one second. From a second later, p99 is usually about 320 ms. In 6 runs of 100 it was 405 to 463, where the bound is 400.

It came with the new holders and reader. In 50 runs each, p99 was 254 to 310 ms at `7748687b`, with a median of 283. With them it was 269 to 471, with a median of 304, and three runs were over the bound.

**Cause.** We first blamed caches that were waiting for a dead parent. A trace of every call showed that the fills were prompt, and that the deaths hardly mattered.
The slow reads waited behind as many as 80 pieces, which a few holders had queued in the crowd's first second, while others in the same line were nearly idle. Four things made those queues:

- Three members name a line's holders in their heads, but they minded only some of its places. No head named the fourth or the fifth.
- A member walked along the line from a random place, so a holder also got the readers of all the unknown places before it.
- A new holder answers its first call before it has its piece. Until the next call, half a second later, it ranked below one with a long queue.
- Members checked holders that had a queue, which added to it.

**Fix.** Members mind the whole of each line that they name, and draw evenly from it. A holder that is filling ranks above one with a queue, and the latter's check waits.
The fix of [reads-1500](reads-1500.md) helps too. The [journal](../hot-blocks.md#a-crowds-first-seconds) has each option's figures. In 200 runs, p99 was then 191 to 302 ms, with a median of 223.

Before the trace we had tried a shorter first wait for a parent, and 3 runs of 72 were still over the bound. With [holders that keep their places](../hot-blocks.md#among-sixty-busy-peers) it was 4 of 143.

**Cost.** A member minds about two thirds of the places of a long line, where it minded three sevenths, and so makes more short calls and checks. A liar that reports a queue to a crowd's members is not checked meanwhile, but is named only if no other holder is better.

**Test.** `TestACrowdOfAnySizeIsServedQuicklyWhileItsBlockIsRewritten` in `internal/peer/hot` has its bound of 400 ms again. `TestEveryLargeCrowdIsServedQuicklyJustAfterCachesHaveDied` holds twenty such crowds to it.
