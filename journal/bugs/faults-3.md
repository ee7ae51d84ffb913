# faults-3: Reads on real lines take longer than 200 ms at p99

Status: open. We traced it, mended two faults and rebuilt the reader, and the bound is still missed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Repair must not push the p99 of reads past 200 ms. On loopback that holds while there are spare cores. In `town`, with 23 peers, it does not, though no read fails. These are [three runs](../cost-of-the-fixes.md#with-liars-and-deaths) with a tenth of the peers dead, in ms.

| read p99 | `b1b6fac` | `3557a57` |
|---|---|---|
| up to 64 KB | 193, 238, 186 | 233, 233, 229 |
| larger | 557, 680, 590 | 557, 557, 705 |

[`home`](../cost-of-the-fixes.md#home) is far slower. It had got much worse since `b1b6fac`, which was [transport-27](transport-27.md), and at `3557a57` its median read still takes a quarter longer. In one of three runs of that commit, 80 of 2,343 reads failed, and in one of `46d46f2` 155 did, which is [transport-181](transport-181.md).

**Cause.** We logged every request of every read in six runs with the deaths, and read the slowest. A new reader needs two round trips, which is 100 ms, and the median large read takes 195 ms. So there is no room for one more round trip.

- Slow small reads had asked for their copy from members who were dead, lying or behind a queue, and had to ask another. Others were of a cohort with three dead members, where a read waits about 200 ms for a fifth answer that would make it fresh.
- Slow large reads come in bursts, in which the four or five working members of the busiest cohort are asked for more than their lines carry. Most are then sent to caches that are still empty, or dead, and wait up to a second or two for those.
- A reader that has heard one quick head takes members whose heads are 15 ms later for dead, and asks again for pieces that are on their way. With hedges, that is a tenth to a sixth of all pieces, and it lengthens the queues.
- One burst could cut a member's uplink to a quarter, which is [faults-20](faults-20.md). We did not find why the tail was longer [at `b98d5bb`](../cost-of-the-fixes.md#earlier-measurements) than at `b1b6fac`; that fault is too rare to be all of it.

No read that we looked at waited for a dead member's head once t had confirmed, beyond the quarter of a round trip that is allowed for a lone holder. The tail is there before repair begins, and without any deaths. The busiest block left its caches within about five seconds each time.

**Fix.** The fixes of faults-20 and [transport-29](transport-29.md) are in the product. Each row is one run with seed 3, on four or eight cores of a busy machine, and runs of the same code differ about as much as these do.

| what we tried | p99 up to 64 KB | larger |
|---|---|---|
| nothing, twice | 221 and 258 | 803 and 786 |
| no caches; the delay line was itself 33 ms late | 270 | 705 |
| the fix of faults-20 | 246 | 1,049 |
| that, and a block stays hot only while there is a queue | 244 | 901 |
| that fix, and a reader counts on a member's pieces again once its head has come | 223 | 590 |
| the fixes of faults-20 and transport-29 | 238 | 696 |
| those, and nobody is taken for dead until more than f heads have come | 215 | 655 |

The last row but one became the product. In that one run it made up about half of what the tail of large reads had grown by. None of these reaches the bound.

We tried three mends of the reader that takes late members for dead. Without them, one quick head had 14 of 16 pieces sent twice. To count on a member's pieces again once its head has come leaves 4 to 10, since by then they have been asked for. To take nobody for dead until t heads have come leaves none, and to wait for f+1 leaves none while at most f are quick. Both are three lines in `silentAt`, and the simulator's tests pass with them. But `TestACrowdOfAnySizeIsServedQuicklyWhileItsBlockIsRewritten` then failed four runs in six with the first and six in a hundred with the second, so we kept neither. Its slowest reads came while some members thought the block hot and others did not, or waited for a cache that was filling. That has to be mended first.

**Where it stands.** All of the above is of the reader that [gathering](../gather.md) has since replaced. With 60 peers, in [runs taken in turn](../yardstick.md#the-runs-behind-earlier-figures), the p99 of small reads in `town` was 207 and 186 ms in the two valid runs of `9e5e5842`, against 211, 250 and 209 at `7df0df12`. That of large reads was 291 and 311, against 573, 713 and 705. So small reads are about at the bound, and large ones are over it. In the two valid runs of `home`, small reads took 291 and 287, and large ones 3,244 and 2,916. In those of `world` they took 430 and 455, and 959 and 1,081. No read failed in any of the six. [performance.md](../../docs/performance.md#three-networks) has the method and the targets.

**Cost.** None.

**Test.** `TestReadsInTownTakeAtMost200msAtP99WhileRepairRuns` in `internal/lab/run` is marked. The reader no longer takes late members for dead, which `TestPiecesThatAreOnTheirWayAreNotAskedForAgainBecauseAFewHeadsAreQuick` in `internal/protocol/client/quorum` checks; see [gathering a block](../gather.md).

**Meanwhile.** At 50 ms and 50 Mbit/s, with a tenth of the peers dead, one first read in a hundred takes over about 0.2 s for a small block and 0.3 s for a large one, and on busy lines of 20 Mbit/s with loss about 0.3 s and 3 s; the answers are right, so allow for the wait.
