# When is a block hot?

**What ships.** A member recruits [caches](hot-blocks.md) once readers ask three quarters of its uplink for one block, and have asked for one revision six times, or fewer under a low declared limit.
A member with no declared limit also waits until its replies pile up. A block that is rewritten more than once a second is left to its cohort, and caches are let go once three members could serve the crowd.

All figures are measured, one run each, on commits up to `753a175`. At that time a member with no declared limit guessed that its uplink carried 50 Mbit/s.

## The problem

A cache costs a copy of every revision, and a round trip for each reader. Recruiting too soon makes ordinary load slower, and recruiting too late leaves no room on the uplink to ask for help.

We had tuned the caches on one block with one crowd. Under an ordinary load of large blocks, on many machines, peers then moved ten times the bytes that readers wanted.

## How many readers?

| | read traffic of a peer | reads missed |
|---|---|---|
| before caches and pieces | 1.4 MB/s | 0 |
| with them | 7.1 | 957 |
| no caches for a block with few readers for each revision | 7.0 | 297 |
| a member must also send one revision six times while over the threshold | 3.0 | 2 |
| no caches, but pieces | 1.0 | 0 |

Our first guess was rewrites, since every cache fetches every revision, and that barely moved the traffic. The larger cause was chance: two reads of 1 MiB within a second made a block hot, and bought sixteen copies of it.

**Six copies were then too many for a slow member.** At 5 Mbit/s they are five seconds of uplink, and its call for caches queued behind them. Five runs of `crowd` missed 54, 216, 254, 1,551 and 7,431 of 9,671 reads.
With the wait kept to a second and a half of uplink, three runs missed none.

## How much of the uplink?

Caches still made the slowest reads slower, at 1,606 ms against 356 with none. A cohort carries a quarter of its uplink easily. This is 40 peers at 50 Mbit/s and 50 ms, with 160 reads and 8 writes a second of 4 KB to 1 MiB.

| a block is hot at | read p99, p99.9, ms | CPU an operation, ms |
|---|---|---|
| a quarter of the uplink | 680, 1,770 | 19.6 |
| three quarters | 541, 795 | 12.6 |
| never | 533, 729 | 12.6 |

We took three quarters, at which caches cost an ordinary load almost nothing.

## A guess about the uplink is not evidence

A member on a line faster than its guess sent readers to caches for bytes that it could easily have served. We had never tried a crowd without caps.
So it also looks at how much of what it has answered is still undelivered. A slow line gets there with the first few readers of a crowd.

| read p99, ms: 28 uncapped peers on four cores, one run each, measured | by the guess | with no caches at all | by the evidence |
|---|---|---|---|
| 512 KB, 500 reads a second, rewritten every 3 s | 737 | 76 | 48 |

## Blocks that are often rewritten

With 300 reads and 60 writes a second on twelve blocks, the caches never caught up. Read p99 was 8 s, with 21 misses. With such blocks left to their cohorts, it was 27 ms.

## A crowd that would not end

After a stall, a block with nine reads and one write a second went to caches. Its reads took 3 s for a quarter of a minute, while its members had room to spare.
A crowd now ends once three members could serve it, and that has held for ten seconds or two revisions. Ending it at the first revision made a test fail once in 150 runs, because a crowd that formed again had forgotten who was dead. With two, it passed 600 times of 600.

## What failed, and what is left

At first no block ever became hot. Only pieces that were sent counted as demand, and a member that keeps to its cap cannot send enough. Refused requests now count too.

Once a block is hot, every query for it counts as demand, and queries cost a stranger little. About 1,500 a second can have 1,024 peers fetch a block of 1 MiB (calculated). The stranger cannot choose what they hold.
