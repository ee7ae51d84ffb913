# The slowest distant reads

On many machines, cold readers in a storm had a p99 of 211 ms up to 64 KB, and 455 ms for larger blocks less their transfer, against a bound of 200. On one machine they had nearly met it.
We logged every call of every read, with the drops on each line of the router, and went through the slowest 1% one by one.

All figures are measured over real packets at 50 ms and 50 Mbit/s, on five cores of a busy machine, and each is one run. "Large" is always less the transfer.
Seating is random, and the draw for the busiest block moves p99 more than most changes do. "Before" is `6d3cf00` or a little older, and "after" is `f328072`; other work landed in between.

## The result

| p99, ms: up to 64 KB, large | before | after |
|---|---|---|
| [distant-throttled.toml](../docs/scenarios/distant-throttled.toml), seed 2 | 236, 609 | 191, 182 |
| seed 3 | 216, 361 | 134, 137 |
| [distant.toml](../docs/scenarios/distant.toml), seed 1 | | 128, 114 |
| seed 2 | 155, 143 | 153, 176 |
| seed 3 | 144, 157 | 158, 153; and **257, 328** in a run whose router stalled 84 times, where 0 to 10 is usual |
| [busy-cohort.toml](../docs/scenarios/busy-cohort.toml), large, seeds 1 to 3 | 317, 791, 515 | 189, **430**, **267** |
| [lossy.toml](../docs/scenarios/lossy.toml), at `2288355` | | 170, 168 |

So the gain is with throttled uplinks and a busy cohort. In plain `distant.toml` the median of large reads fell by 10 to 20 ms, and p99 did not move beyond its noise.

**A cohort that is short of bandwidth still misses.** One run on the way, of `distant-throttled` with seed 2, gave 384 ms for large blocks. The busiest cohort had three honest members, asked for 70 to 87% of their uplinks,
and 80 of the 84 late reads were of its one block. In `busy-cohort`, one perfect queue over the five uplinks would give 97, 205 and 166 ms for the same arrivals (calculated).

## Repair in parts

The runs on many machines cap uplinks with the lab's `throttle`, which queues whole messages. Doing that on one machine gave 216 and 361 ms, so we need not suppose a regression; we did not bisect.
Nearly every slow read had waited for members whose heads or pieces came 100 to 200 ms late: each was sending a mebibyte to repair or to an audit. [Yielding](uplinks.md#repair-yields) is done with packets, below that queue, and could not help.

A real router interleaves packets, so that much is the lab's doing. But yielding also did nothing for a peer that is reached by stream, and it was a second congestion controller to understand.

| option | |
|---|---|
| Keep yielding, and explain the figure | Nothing gained, and nothing learnt from the large runs. |
| Repair asks for a reader's pieces | They would travel in the readers' queue, outside repair's pacing. |
| **Repair asks a far supplier for 64 KB at a time** | Built. The supplier keeps the revision in memory between parts, and rests for four times as long as a part has queued. |

| `distant-throttled`, seed 3; each step on top of the last | p99, ms |
|---|---|
| before | 216, 361 |
| repair in parts | 161, 213 |
| readers ask for every piece at once | 165, 234 |
| audits in pieces too | 144, 156 |

We had thought audits too rare to matter, but a peer audits four times as often while it meets new neighbours. An audit of a far member now asks for pieces, which no audit had checked though far readers depend on them.
That left nothing to yield, and the mechanism went. A steward's audit still takes a whole block at full speed, and we suspect it of most of the packets that are still dropped.

With `distant.toml`, redundancy came back in 30, 37 and 39 s; before, seeds 2 and 3 took 40 and 29.

## One round trip fewer

A mebibyte took three round trips: heads, eight pieces, and eight more. A member that let the reader down made it four or five, and each refusal from a member with 60 ms of queue cost one more and a pause.
Now a reader asks for all 16 at once, up to four from a member, and a member with a declared limit queues them for 400 ms. A late piece is not asked of a member who has yet to deliver its own; that had added a quarter to the load just when all were behind.

Two round trips is the least while the first may bring only a cookie. Small blocks already take two.

**This is a trade-off, and narrow links pay.** These are readers who know nothing of their link, of 1 MiB from an idle cohort, with the transfer included:

| p50, p99, ms | before | after |
|---|---|---|
| the reader's downlink is 200 Mbit/s | 203, 235 | 156, 209 |
| it is 50 Mbit/s | 339, 477 | 451, 573 |
| uplinks of 20 Mbit/s | 258, 628 | 404, 709 |
| uplinks of 20 Mbit/s, 150 ms away | 584, 998 | 629, 1,228 |

A reader that lives on closes its window: behind the 50 Mbit/s downlink its median was 434 ms before and 406 after.
Asks 20 ms apart in place of 12 made the third row's median 314, and a pause before each member's third piece made it 336; but that pause cost `busy-cohort` 20 to 50 ms at p50 or p99, so we kept neither. Asks are spaced by a fifth of the round trip if that is longer, without which the last row's median was 892.

## The member's queue

- **It leaked.** A piece's time to leave was fixed when it joined the queue, so small blocks that passed it meanwhile piled up in the router. It now leaves when what has really been sent will have gone.
- **The first burst was always lost**, since nothing was held until the uplink had overflowed. Pieces are now held for up to 200 ms on the guess alone. A fast uplink pays that in a burst, until it has once delivered 60 Mbit in a second.
- **A full queue overflowed on purpose**, to see whether the link could take more, and heads were lost with the rest. A narrow uplink now refuses pieces, and is tried again every two minutes.
  With `busy-cohort` at 28 reads a second, about 90% of what it can send, drops fell from 62,481 to 626 and the p99 of small blocks from 682 to 177 ms.

## Smaller causes

- A read that knew of a new term before most members did took them for a cohort that had moved on, and searched for 900 ms with the bytes in hand.
- A read waited a third round trip for newcomers when too few members were open for any answer to be fresh.
- A read began on an old revision's pieces though more than f members had claimed a newer.

## The collapse, again

We ran [the same hundred busy loops](uplinks.md#the-collapse), from the 10th second to the 20th of `distant.toml`. With seed 1, even "before" was well again 4 s after they ended. Seed 2 reads more large blocks:

| late reads, of those due from 22 s on | small | large |
|---|---|---|
| before | 25 of 373 | 224 of 740 |
| before, with a build on the same cores | 334 of 419 | 639 of 694 |
| at `7c09498` | 100 of 373 | 338 of 740 |
| after, but for the last change to spacing | 89 of 373 | 374 of 740 |
| after | 101 of 374 | 485 of 739 |

**Recovery is not mended, and looks slower than before.** Asking for every piece at once may be why; caches changed meanwhile too, and we have not told the two apart.

We doubt that it can take a second or two. In the fourth of those runs, when the loops end, 560 reads and the writes of ten seconds are waiting. The router then carries 160 to 220 MB/s, twice its usual load, with the busiest uplinks full, and has cleared the reads after 8 s.
A third of large reads are late for 5 s more, while the writes catch up and seats move. To be quick for new readers a member would have to drop the old ones.

## One idea of distance

"Near" was 10 ms for yielding, 15 for gathering writes, 20 for pieces and 30 for parity. All four asked whether the network or the processor sets the pace, and all went by the quickest answer so far. They are now `rpc.Distance`, at 20 ms.

On loopback a get of 4 KB cost 0.26 CPU-ms before and 0.26 after (medians of three). At 512 KB, 15 pairs of runs on a noisy machine differed by −10 to +17%, and by +4% on average; the profiles and the bytes sent for each get were the same.
