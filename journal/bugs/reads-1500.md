# reads-1500: In a small network, a crowd that nearly fills the caches' lines has most of its reads refused

Status: fixed. What remains was in `7748687b` too, and is [reads-1501](reads-1501.md).

**Found by.** The test of [transport-744](transport-744.md), when it was given honest caches as a control.

**How it showed.** In the simulated town, members have 20 Mbit/s and the other peers 50. A crowd reads one block of 512 KiB for 14 s. Each figure is the reads that failed in one run.

| other peers | demand, in cohorts' uplinks | reads | `7748687b` | with the [new holders](../hot-blocks.md#in-a-small-network) | with an earlier start |
|---|---|---|---|---|---|
| 7 | 1.1 | 517 | 0 | 3 | 0 |
| 7 | 1.5 | 694 | 0 | 167 | 0 |
| 7 | 2 | 920 | 0 | 694 | 698 |
| 10 | 1.5 | 694 | 0 | 16 | 0 |
| 10 | 2 | 920 | 0 | 519 | 0 |

**Cause.** With under 14 other peers, members recruited holders only once steady demand was measured to be over the cohort's lines, which took five seconds. The readers who had piled up then all turned to the few holders.
From there on the holders' lines stayed full and their queues grew, though they sent half as many pieces again as the readers needed. A trace showed that those went to hedges, and to calls that had timed out in the queue.
All the while the members refused readers, and left three quarters of their own lines idle.

**Fix.** A crowd that has lasted half a second, and wants more than the cohort's lines, now gets holders at once. That alone left the crowd of the third row a backlog which the holders never worked off.
So a member now leaves a piece to its holders only if one of them has a shorter queue than its own, or none. The members then send about a third of the pieces, and the holders 1.05 to 1.1 times what the readers need, where they sent 1.8.
No read of that crowd failed in 44 runs. The [journal](../hot-blocks.md#a-crowds-first-seconds) has the options that failed.

**Cost.** The members' lines have queues while the holders' do. The start is still later than in `7748687b`, since to recruit for every burst is [transport-181](transport-181.md). So the third row's p99 is about 2 s, where it was 0.65 s in one run of `7748687b`.

**Test.** `TestASmallNetworkServesACrowdThatNearlyFillsItsHolders` and `TestASmallNetworkServesACrowdThatItsCohortAloneCannot` in `internal/peer/hot`.
