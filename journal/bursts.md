# Bursts of large reads

Every scenario offered its load evenly. So we wrote traces that do not, and replayed them with `lanternlab run --trace`: bursts, absent keys, one key under 270 writes a second, and one large key that is often rewritten.
Two of five fell off a cliff. The rewritten one is in [hot blocks](hot-blocks.md); this is the other.

**The trace:** 600 reads of 1 MiB at one instant, over 150 blocks, three times, with 100 writes of 1 MiB in between. 28 peers on three cores, two pools. The reads should cost under 3 s of CPU a burst.

| measured, on a busy machine | reads missed, of 1,800 | p50, ms | CPU-ms a call | a peer's PSS, median and most, MiB |
|---|---|---|---|---|
| before, one run | 425 | 3,600 | 32 | 266, 347 |
| few hedgers, one run | 22 | 2,200 | 24 | 113, 180 |
| and near is not taken for far, two runs | 0; 0 | 1,460; 1,950 | 15; 22 | 85, 114; 103, 116 |

Both causes were a read blaming the network for a queue that its own process had made.

**Every read hedged.** A read asks a second holder when the first is 200 ms late with a mebibyte. In a burst all are late, so each asked all seven, which made them later.

| option | |
|---|---|
| Allow for the bytes that the client is waiting for | With 256 MiB outstanding, a member that stalls would cost 50 s. |
| Hedge at twice the recent time of a fetch | Transfers that share a link all finish together, so there is nothing to go by until too late. |
| A budget of hedged bytes, earned by first fetches | False hedges spend it, and the reads that have met a real staller then starve. |
| **Four reads may hedge at once** | The waste is bounded, and when the burst has drained the stalled get their turns within milliseconds. Only this one was built. |

A read that cannot get a turn goes ahead after 2 s, in case the four are stuck on a cohort that serves nobody.

**A cohort next door looked far away.** Heads took over 20 ms for being queued, so cold reads fetched in pieces, and seven members each loaded and hashed the whole block to serve a part.
We had expected the first fix to be all, and found this in the profile after it. Distance is now judged by the quickest answer that a member has ever given.
That figure existed, but each read of a burst overwrote it with its own.

## A storm of large blocks that did not end

A storm with the full mix of sizes, on nine cores that were 60% busy, collapsed two seconds in: over 10,000 reads missed in 35 s, peers grew to 250 MiB, and then it recovered under the same load.
It happened in three runs of three, though the last two also filled the disk. Two thirds of the profile was page faults, which are very dear on a virtual machine that has not touched the memory before.

So our first guess was memory, and we bounded it in three places. That helped memory, and not the collapse. Then we printed the state of every read that took over 3 s. Under the overload below, most had asked all seven members, and been refused or kept waiting by each.

All of a client's datagrams share one window. With hundreds of large replies to come, they waited at the members until their budgets were full, and a member refuses a reply only after it has read and encoded the block.
A stream would have taken over, but that went by the bytes a second *from one member*, which fall just when the window is crowded. A client now also looks at all its long calls together.

| 30 peers on nine busy cores, 4,000 reads and 200 writes a second of the full mix, about twice what they can do; measured, each step on top of the last | reads served in 25 s | a peer's PSS, median and most, MiB |
|---|---|---|
| before, one run | 32,000 | 284, 376 |
| a slow call makes way for another only if it is four times slower than usual, two runs | 40,000; 38,000 | 255, 395; 262, 336 |
| a stream goes unread while its calls hold 4 MiB, and unsent replies get 64 MiB in place of 160, two runs | 34,000; 38,000 | 207, 226; 205, 223 |
| 8 MiB, and the collector leaves no extra room for memory that it need not scan, one run | 40,000 | 158, 174 |

| the same for 6 s, which is mostly the first burst | reads served | the first second's p99, s | PSS |
|---|---|---|---|
| all of the above, two runs | 5,600; 5,400 | 6.7; 7.1 | 128, 148; 131, 148 |
| and a swamped client takes large replies by stream, two runs | 13,900; 9,600 | 2.1; 5.0 | 83, 100; 106, 124 |

Caches for hot blocks were another wrong guess: without them the burst was as slow. In a storm with fewer writes and more reads,
p99 after the deaths was 50 ms before the last change and 15 ms with it (one run each). The load that had collapsed, on fewer blocks to spare the disk, then gave 42 ms, no miss and 55 MiB (one run).

The gate's stricter rule has a price. A client that stalls as a whole now refuses reads that it would have answered seconds late: on many machines, 952 during power cuts where there had been none, and 1,648 of 12 million in the large storm.
The gate also began to [refuse on the spot](overload.md) at the same time, and we have not told the two apart. The trace above still misses nothing (`1ae0b42`, one run). [A later gate](overload.md#a-stall-is-not-an-overload) waits out a stall.
