# Full uplinks

[Cold reads](cold-reads.md) left three things unexplained: large blocks missed their bound in a storm, writes took seconds, and one run collapsed.
We traced every call of each slow read, and counted bytes, drops and lateness on each line of the lab's router, second by second.
All figures are measured over real packets at 50 ms and 50 Mbit/s, on five cores of a busy machine. Seating is random, so two runs with one seed differ.

## The result

"Before" is the product as it was before `0284b88`. The runs alternated, but for seed 1, whose first "before" met a full disk and was made again later.

| p99, ms; the bound is 200 | before | after |
|---|---|---|
| [distant.toml](../docs/scenarios/distant.toml), seeds 1 to 3, up to 64 KB | 172, 208, 210 | 147, 155, 157 |
| the same, larger, less their transfer | 165, 270, 385 | 141, 149, **221** |
| the same, writes | 6,029, 516, 9,437 | 434, 622, 532 |
| the same, seconds until redundancy is back | 26, 33, 32 | 29, 41, 42 |
| [lossy.toml](../docs/scenarios/lossy.toml), one run: 64 KB; 1 MiB less its transfer | | 180; 155 |
| [busy-cohort.toml](../docs/scenarios/busy-cohort.toml), one run: the same | 446; 1,392 | 149; **286** |

Other work changed the product in between, the ledger's spacing of new charters among it, so not all of the time that repair lost is ours.

**The slow writes were not a matter of bandwidth.** Those that we traced went to a cohort with three dead, and waited for its new charter; or fell in a stall of the lab's own process.
So their p99 says whether the draw hit a busy cohort, and we claim no gain. Such a writer can wait 5 s for the dead before it looks for a new charter, which is not mended.

**A cohort that serves its block from three members still misses.** In one run on the way, the busiest block lost three to death and one to a liar, and p99 was 1,245 ms for large blocks.
Its newcomers were slow to get the bytes, since repair yields to the very readers whom it would relieve.

## Repair yields

[Parts](calling-load.md#cold-readers) have since replaced this, in `7c09498`.

Repair and audits fetched whole mebibytes with a window that grew until packets were lost, which is when the supplier's queue is full.

| option | |
|---|---|
| Repair in pieces, as readers fetch | Every supplier would load and hash a block for each part, and audits would be left as they were. |
| A fixed small window | Too much for a slow uplink, too little for a long path. |
| **A window that follows delay**, in the datagram layer | Built. It needs no rate, and no job knows of it. |

It halves when a flight has queued for 8 ms, and stays between 16 and 48 packets, or more if the call would otherwise be late. Paths under 10 ms are exempt.
The least was 8 at first, which is under 200 KB/s from a busy supplier. Offers, which go by stream, do not yield.

**We expected this to be the cure, and it was not.** With it, large blocks still had a p99 of 204 ms, and nearly all the slow reads were of the busiest block.

## Readers overflow an uplink by themselves

Five readers of a mebibyte within 100 ms are enough. The link could serve them all within the bound, but its queue drops pieces, and each costs two to four round trips.
`busy-cohort.toml` shows that alone. One run each, side by side:

| 519 reads of 1 MiB, less their transfer | p90, p99, ms | packets dropped |
|---|---|---|
| as it was | 524, 1,127 | 44,294 |
| a reader rests a source for as long as its last piece queued | 461, 906 | 39,646 |
| a reader asks such a source for one piece at a time | 468, 1,138 | 39,037 |
| a call does not start again from a small window | 419, 767 | 43,876 |
| **the member holds pieces back, to 50 Mbit/s** | 149, 368 | 814 |

(The rules for holding have [since changed](calling-load.md#cold-readers).)

No reader can know of the others, so only the member can do it. It does not know its rate, and [a guess is not evidence](hot-blocks.md#a-guess-about-the-uplink-is-not-evidence).
Readers could report how fast a piece came, but that measures their own links too, and they can lie. So the member only tests the guess: it holds pieces once a distant reader has lost one that
the guess says was 30 ms behind others, and not if it has delivered a fifth more than the guess allows. An uplink much slower than 50 Mbit/s still needs `--max-bandwidth`, and a faster one has been tried only in a unit test.

- Small blocks are not held. With them in the same queue their p99 was 196 ms, and without, 157.
- **Holding for 300 ms in place of 125 made things three times worse**, which showed an old fault. A retry asks for eight packets, and the call then forgot its first ask; when the whole flight came after all, it asked for most of it again.
  With that mended, on a seed that overloads the cohort for a second, p99 was 1,050 ms with holds of up to 125 ms, 795 with 300 and 875 with 1,000. We took 500.

The traces showed smaller things too, whose gains we did not measure apart. A read that crossed a write took all 16 pieces from the one member that had it (897 ms). One that met members who lagged fetched their revisions as well.
One with an old route, though confirmed, waited a third round trip for the newcomers.

## The collapse

It was real, and easy to provoke: a hundred busy loops on the lab's cores from the 10th second of `distant.toml` to the 20th. One run each.

| of the reads that began after the loops had gone | missed, of 1,114 from 22 s | over the bound, of 634 from 30 s |
|---|---|---|
| as it was | 1,100 | 634 |
| with less dialling, and slow paths timed | 339 | 634 |
| as it was, but a line for each of the router's client ports | 87 | 480 |
| both | 26 | 256 |
| as shipped | 0 | 215 |

Four things kept it going.

- **The lab.** All clients shared one line with an endless queue, which the writers' TCP kept seconds long. Clients are meant to have no cap, and each port now has its own. That was the largest part.
- **Dialling.** After half a second of silence a reader dialled all seven members, and then everybody whom it asked the way. Now a path is judged by how long the others take. While none has answered they are given up one at a time, which costs a client whose UDP is blocked one more dial on its first read.
- **A path slower than 200 ms was never timed**, since every request was retried before its answer came, and a retried one did not count. So everything was asked several times, and fragments were given up after 40 ms.
- **Caches.** The backlog looked like a crowd, and a crowd lasted while its whole demand was over three quarters of *one* uplink. See [hot blocks](hot-blocks.md#a-crowd-that-would-not-end).

**Recovery is still not prompt.** Nothing is missed, but a third of the reads are late for 18 s. The load takes over half of the five cores, so ten seconds of it need as long again, and the storm's repair falls in the same time.
We have not told that apart from a fault of ours. [A later look](calling-load.md#cold-readers) traced it, and did not mend it.
