# Seven uploads, or relays?

The writer uploads every copy. Relaying made a write of 1 MiB a third faster, but made small writes slower and
doubled the slowest reads, and reads are the main job.

Relaying and its benchmark are in commit `1d9dd74` (begun in `9caed28`), and were removed in `b5ebb97`. To repeat the figures, check that out and, as root:

    go test ./internal/lab/uplink -run - -bench Put -benchtime 12x -timeout 1h

## The problem

Seven copies of 1 MiB take three seconds through 20 Mbit/s, so an archivist at home stores under 3 Mbit/s.

## What we built

The writer uploads to k members. As each votes, it tells some of the others to fetch the bytes from that one. Every member still checks the
bytes and answers the writer itself, so a relay can only withhold. If a fetch fails, or takes longer than the uploads did
(2.5 times that under 256 KiB), the writer uploads after all. With k = 3, one upload is sure to reach an honest member; with k = 5, a healthy write waits for no relay.

## Figures

Measured: seven real peers, a steward, a writer and a reader, each in its own network namespace, 50 ms apart on a delay line with a queue of 50 ms. Every uplink
is 20 Mbit/s. Twelve writes for each figure, one at a time; sixteen such networks shared eight cores. *Silent* is two members stopped. *Lying* is two that vote and never relay.

Median (and slowest) write, in ms:

| block | fault | 7 uploads | 5 | 3 |
|---|---|---|---|---|
| 4 KB | none | 119 (120) | 118 (121) | 219 (270) |
| | silent | 122 (123) | 225 (276) | 327 (380) |
| | lying | as with none | 118 (119) | 220 (272) |
| 64 KB | none | 296 (298) | 263 (429) | 325 (579) |
| | silent | 247 (326) | 334 (483) | 550 (699) |
| | lying | as with none | 294 (402) | 330 (634) |
| 1 MiB | none | 3,212 (3,723) | 2,562 (2,737) | 2,087 (2,263) |
| | silent | 2,774 (4,179) | 2,364 (2,640) | 2,168 (2,945) |
| | lying | as with none | 2,526 (2,987) | 2,176 (4,306) |

What a healthy write costs. Bytes are counted before the line's queue, so they include packets that it drops. CPU is the writer's and the members',
and includes their upkeep in the pause between writes, so only its differences mean much.

| block | | 7 uploads | 5 | 3 |
|---|---|---|---|---|
| 4 KB | kB from the writer / the members | 43 / 3 | 35 / 13 | 27 / 23 |
| | CPU, ms | 24 | 27 | 29 |
| 64 KB | kB | 489 / 12 | 361 / 153 | 218 / 301 |
| | CPU, ms | 55 | 51 | 52 |
| 1 MiB | kB | 9,574 / 264 | 6,262 / 3,096 | 3,734 / 5,869 |
| | CPU, ms | 288 | 286 | 302 |
| | p99 of 64 KB reads meanwhile, ms | 109 | 209 | 305 |
| | the same with two silent / lying | 82 / as with none | 124 / 210 | 247 / 213 |

With members at 50 Mbit/s and the writer still at 20, a healthy write of 1 MiB took 3,140, 2,376 and 1,855 ms, and the reads' p99 was 65, 79 and 94 ms.
The slowest write of all was there: 5.8 s, with seven uploads and two members silent. We did not find out why at the time; [later runs](stalls.md#two-old-puzzles) point to the slowest upload.

## Why not a threshold?

Relaying only large blocks would have kept the gain and lost nothing on small ones. But it is just the large blocks that hurt reads: one writer
at home was enough to take its cohort's reads past 200 ms. A volunteer's uplink is what readers wait for, and it is given; the writer's is spent by the one who wants
the write. At the planned 8,000 writes to 60,000 reads, four relayed copies a write would add half to all that members send (calculated, for equal sizes).

The price is that a slow writer is 1.5 to 1.7 times slower than it could be. Relays that yield to reads, as repair does, might change the answer. We did not build that, nor stripes with an erasure code.

## What it turned up

With seven uploads, members were sending 740 to 810 kB for each write of 1 MiB, where acknowledgements explain about 200. At the two slowest members the proof arrives right
behind the bytes, and was handled while those were still being hashed. The member then said that they were missing, and fetched them from a neighbour.
Now a proof waits for proposals that are being admitted, and the figure is 264 kB (452 at 50 Mbit/s). The first relay had the same flaw, and uploaded 5.8 MB where 3.7 would do.

We also blamed the writer's 9.6 MB, for 7.6 of copies, on second uploads. It did not move, and a trace showed none. We take it to be what seven TCP flows lose in one short queue.
