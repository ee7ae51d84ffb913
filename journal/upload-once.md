# Seven uploads, or members who pass a write on?

**What ships.** The writer uploads every copy itself. We also built *relaying*, in which some members pass the bytes on to the others. It made a write of 1 MiB a third faster, but it made small writes slower and
doubled the slowest reads, and reads are the main job. This has nothing to do with the relays that serve peers behind NAT.

Relaying and its benchmark are in `1d9dd74`, and were removed in `b5ebb97`. All figures are from that commit, except where another is named. To repeat them, check it out and run this as root:

    go test ./internal/lab/uplink -run - -bench Put -benchtime 12x -timeout 1h

## The problem

Seven copies of 1 MiB take three seconds through 20 Mbit/s, so an archivist at home stores under 3 Mbit/s.

## Options

The writer uploads to k members. As each of them votes, the writer tells some of the others to fetch the bytes from that one. Every member still checks the bytes and answers the writer itself, so a relay can only withhold.
If a fetch fails or is slow, the writer uploads after all. With k = 3, one upload is sure to reach an honest member. With k = 5, a healthy write waits for no relay.

We measured seven real peers, a steward, a writer and a reader, each in its own network namespace, 50 ms apart, with uplinks of 20 Mbit/s. Each figure is from twelve writes, made one at a time.
*Silent* means that two members were stopped, and *lying* that two voted but never relayed. This is the median write in ms, with the slowest in brackets.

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

This is what a healthy write costs. The bytes include packets that the line dropped. The processor time includes the members' upkeep, so only its differences mean much.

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

With the members at 50 Mbit/s and the writer still at 20, a healthy write of 1 MiB took 3,140, 2,376 and 1,855 ms, and the reads' p99 was 65, 79 and 94 ms.

## Why we chose

Relaying only large blocks would have kept the gain, and lost nothing on small ones. But it is just the large blocks that hurt reads: one writer at home was enough to take its cohort's reads past 200 ms.
A volunteer's uplink is a gift, and readers wait for it. The writer's uplink is spent by the one who wants the write. At the planned 8,000 writes to 60,000 reads, four relayed copies of each write would add half to all that members send (calculated, for equal sizes).

The price is that a slow writer is 1.5 to 1.7 times slower than it could be. Relays that yield to reads, as repair does, might change the answer. We did not build those, nor an erasure code.

## What it turned up

With seven uploads, members sent 740 to 810 kB for each write of 1 MiB, where acknowledgements explain about 200. At the two slowest members the proof arrived while the bytes were still being hashed, so they fetched the bytes again from a neighbour.
A proof now waits for proposals that are being admitted, and the figure is 264 kB.

The slowest write of all took 5.8 s, with seven uploads and two members silent. We later repeated that case 200 times, with a median of 2.7 s and a slowest of 5.4. Each write of over 4 s was a single round of votes, with no retry.
With two members silent a write needs all five other uploads, so it waits for the unluckiest TCP flow.

## Our wrong guess

The writer sent 9.6 MB for 7.6 MB of copies, and we blamed second uploads. A trace showed none. We take the rest to be what seven TCP flows lose in one short queue.
