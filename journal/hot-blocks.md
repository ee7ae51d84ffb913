# Hot blocks

At full size the busiest block would need about 12 Gbit/s from seven volunteers. The aim: with one block of 512 KB drawing twenty times what its cohort's uplinks can carry,
reads take at most 284 ms (200, and its size at 50 Mbit/s), and a new revision is seen at once.

## The design

Freshness is in the heads, which are small, and bytes prove themselves. So heads stay with the cohort and bytes can come from anyone.
The question was who decides what a cache holds. These options were reasoned about, and only the last was built.

| | why not |
|---|---|
| A cache fetches whatever a reader names. | A request of 100 bytes draws a megabyte from a member, and strangers choose what fills the memory. |
| A member appoints a cache for a block, and readers name the revision. | Made-up revisions travel up the tree, and any limit on them also shuts out the real one. |
| Readers work out the caches from the block's id. | They would need a list of peers, which nobody has; and nobody would know which are dead. |
| **A member names the revision, and where to get it.** | Built. A reader can only take or wait. The same call, repeated twice a second, shows who is alive and how busy. |

Each member recruits for itself, so there is nothing to agree on. All rank peers by a hash of the block and the peer, and a cache fetches only from lower ranks:
trees that overlap then share their copies, and cannot wait on each other in a circle.

Caches check no proofs. A piece carries its proposal, whose hash is in the head, so a lying member cannot plant anything under a true revision's name.

## Measured

    ./lanternlab run crowd

Twenty times seven uplinks of 50 Mbit/s is 7 Gbit/s and needs hundreds of caches, which four cores cannot run. So **the cohort is capped at 5 Mbit/s** and the other 65 peers at 50:
167 reads a second, arriving all at once. The round trip is 50 ms. Four peers lie, four withhold, and four die half way; the block is rewritten every 20 s.
Readers are warm, 64 of them on 32 sets of connections, and none keeps bytes. Caps and delays act on calls, not packets. Three runs of 60 s on a busy machine: the median, and the worst in brackets.

| | with caches | without (one run, 12 s) |
|---|---|---|
| misses: refused, timed out or stale | 0 of about 9,700 | 1,687 of 1,692 |
| all reads: p50, p99 | 148 ms, 5,440 (5,505) | miss |
| the crowd's arrival, until reads are within the bound | 7 s (7) | |
| from 12 s on, but for three seconds at each write: p50, p99 | 142 ms, **277** (309) | |
| the second in which a write falls | 85 to 128 reads over the bound, p99 about 1,000 ms | |
| from 12 s on, all reads over the bound | 3.4% (4.0%) | |
| the most memory of a sampled peer | 31 MiB (36) | |

The run without caches is marked failed, because one liar had nothing to lie about. In the run with 309 ms, the lab's own lateness reached 434 ms.

**So the bound is met for a steady crowd, in two runs of three, and not while a crowd arrives or in the second after a write.** ([The latest figures](#the-result) are better.) No read was stale: readers wait for the new revision.
We thought that second was the fault of the 5 Mbit/s caps, but one earlier run with the cohort at 50 also took 0.8 to 1.2 s, so it is mostly the tree's.
Spreading a revision before it is visible would hide it, at the price of slower writes.

## What went wrong on the way

- **The block never became hot.** Only pieces that were sent counted, and a member that keeps to its cap cannot send enough. Refused ones count now.
- **The first eight seconds.** Readers who had a head from just before the block became hot hedged to all seven members, for whole copies. Those fetches are now turned away.
- **A new revision took 3 to 5 s to spread.** Every waiting reader asked three caches for each piece, and caches that were refused once or twice went to the cohort, whose heads then queued behind pieces.
  A reader who has had nothing now stops at ten asks, and refusals no longer lead to the cohort. It takes about one second.
- **One seed drowned for 35 s, with 361 misses.** As far as we could tell, readers with no caches yet retried, asked the way again, listed revisions, and took whatever pieces the members could spare. That filled the uplinks, so recruiting timed out, so there were no caches.
  Readers now only wait when the cohort says that the block is hot, and get a quarter of a member's uplink at most. The same seed then recovered in 7 s.
- **Cold readers did not fit.** At 167 a second they saturated the four cores. That run had the first of these faults too, and we did not repeat it. At 60 a second they were served by caches, with a p50 of about 130 ms.

## Not done

- Full rate has not run on real processes. It was [simulated later](#twenty-times-at-any-speed).
- A member cannot tell that a cache lies to readers, and goes on naming it. Each reader sent there pays a round trip.
- A bad member can make any peer fetch junk with half its bandwidth, and so crowd out other cohorts' new revisions there. It cannot push out what is being read.
- Blocks under 12 KB are never cached, and a member has at most eight hot blocks.
- A gateway's readers who all meet a new revision at once each fetch it. Its memory has unit tests, and no measurement.

## A reader that outran the news

One test failed 10 times in 400. A member tells its caches of a new revision at the moment it tells the first reader, and when the reader got there first the cache said that it had no such thing. A cache that
holds an earlier revision of the block now waits up to 80 ms for the news. The test, unchanged, then passed 500 times of 500. The `crowd` figures above were taken before this.

## Caches came too soon

On real machines, under an ordinary Zipf load with large blocks, caches made reads slower than no caches (p99 1,606 ms against 356). A quarter of an uplink is a load that a cohort carries easily, and a detour
costs a round trip and a copy for every cache. We raised the mark to three quarters. One run each, side by side on one machine: 40 peers at 50 Mbit/s and 50 ms, 160 reads and 8 writes a second, 4 KB to 1 MiB.

| a block is hot at | read p99, p99.9, ms | CPU an operation, ms |
|---|---|---|
| a quarter of the uplink | 680, 1,770 | 19.6 |
| three quarters | 541, 795 | 12.6 |
| never | 533, 729 | 12.6 |

The runs on real machines were not repeated.

## And then too late

To keep a few readers who come together from counting as a crowd, a member had come to wait for six copies of one revision. At 5 Mbit/s that is five seconds of uplink, and its call for caches queued behind them.
Five runs of `crowd` missed 54, 216, 254, 1,551 and 7,431 of 9,671 reads. The wait is now at most a second and a half of uplink. Three runs then missed none, with a p99 of 4.2, 4.3 and 5.1 s, which is the crowd's arrival.

## The second after a write, and blocks that caches harm

**A member now holds its vote while the caches fetch the proposal.** Until the write is saved, the old revision is the right answer, so one writer waits in place of the whole crowd.
Measured, one run each, with the bound at 284 ms:

| | `crowd`, before | `crowd`, after | the cohort at 50 Mbit/s and 250 reads a second, after |
|---|---|---|---|
| reads over the bound at each of two writes | 139, 90 | 18, 8 | 2, 0 |
| a write, ms | 120 | 980 | 850 |
| other reads over the bound, once the crowd has arrived | 6 of 9,000 | 0 of 9,000 | 6 of 13,600 |
| the arrival, until reads are within the bound | 4 s | 3 s | 3 s |
| all reads: p50, p99, ms | 178, 3,310 | 182, 2,081 | 168, 1,557 |

The last column is three times what the cohort can send, and took two of five cores; twenty times has still not run at that rate. **The arrival still misses**: members send whole copies until they are sure of a crowd, and their heads wait behind those.
The p50 was 148 before a haul's first asks were [paced](cold-reads.md#many-reads-on-one-downlink); only the last column has the later rule that spares a wide link that.

- A peer with a declared limit keeps pieces waiting itself, so that heads pass them.
- Caches double as soon as the heads show the demand, and a reader who is kept waiting asks for more names.
- **A block rewritten more than once a second is left to its cohort.** With 300 reads and 60 writes a second on twelve blocks, on loopback, caches never caught up: p99 was 8 s, with 21 misses. It is now 27 ms.
- A member whose fill fails may start no other there for five minutes. That limits a bad member who names dead parents first; it does not stop it.

## A guess about the uplink is not evidence

A member that had been given no limit took its uplink for 50 Mbit/s. On anything faster it sent readers to caches for bytes that it could easily have served. We had never tried a crowd without caps.
It now also looks at how much of what it has answered is still undelivered, and recruits only if that is six copies, and half of a second's demand. A slow link gets there with the first few readers of a crowd.

| read p99, ms: 28 uncapped peers on four cores, one run each, measured | by the guess | with no caches at all | by the evidence |
|---|---|---|---|
| 512 KB, 500 reads a second, rewritten every 3 s | 737 | 76 | 48 |
| 1 MiB, 200 reads and 6 writes a second | 999 | 67 | 53 |

Before often rewritten blocks were left to their cohorts, the second of these missed 82% of its reads, and one peer grew to 933 MiB. A crowd on a slow link with no declared limit has been tried only in a unit test.

## A crowd that would not end

After a [stall](uplinks.md#the-collapse), a block with nine reads and one write a second went to caches, and its reads took 3 s for a quarter of a minute while its members had room to spare.
A crowd now ends once three members could serve it, or it has under 32 readers for a revision: after ten seconds, or two more revisions.
Ending it at the first revision made `TestDeadCachesAreReplaced` fail once in 150, because a crowd that formed again had forgotten who was dead. With two, it passed 600 times of 600.

Asks to caches are no longer paced. Pacing had broken the limits of `TestABadSourceCostsOnlyAHedge`, which were then raised; they are now as first written. A reader of a hot block on a narrow downlink will lose some packets by it, which we did not measure.

| measured, one run each; the bound is 284 ms | `crowd` | twenty times a cohort at 10 Mbit/s: 334 reads a second |
|---|---|---|
| misses | 0 | 0 |
| from 5 s after the arrival: p50, p99, ms | 151, 248 | 185, **313** |
| the arrival, until reads are within the bound | 2.5 s | 5 s |
| a write, ms | 1,100 | 1,550 |

In the second the lab's own lateness had a p99 of 117 ms, so five cores go no further. **The arrival is not mended.** It took 1.3 s in a run whose readers asked for pieces from the start, and 3.3 s in one
where they took the cohort for near, and drew whole copies from uplinks that need 0.8 s for each.

## Twenty times, at any speed

We had blamed the miss at 10 Mbit/s on the lab's five cores. That was wrong: in seconds when the lab was only 2 ms late, reads were still over the bound.
To take the processor out of it we put the shipped readers and caches in made-up time, with a queue for each uplink and nothing else:

    go test ./internal/peer/hot -run Town -v -cohort 10

It missed as the lab did, and a run takes seconds. Figures from it are marked simulated. A tenth of its caches lie, and a twentieth die at once.

### Why it missed

| cause | change |
|---|---|
| A reader gave all eight asks to the first four caches that it heard of, two each. After a liar it tried another stranger. | One ask each while more heads are coming; a second try goes to a cache that has delivered. |
| A dead cache was named until a call to it timed out, for four seconds. | One whose answer is 300 ms late is named only for want of others. |
| There were at most 64 caches. At 20 Mbit/s reads took 6 s, or failed (simulated). | The number follows from the demand, up to 1,024. Doubling on reports of load is gone. |
| A member that had just been seated had no caches, so readers queued at it for pieces. | Once more than f heads name caches, the other members are only reserves. |
| A member took its first sight of a block for a write. One real write within a second then made the block "often rewritten". | The first gap counts as two seconds at least. |

We found the last two because two of three lab runs were slow for two seconds after a write that followed a handover. A simulated member that never recruits
showed the first (p50 rose from 176 ms to 220), and a unit test shows the second. We did not trace which had struck in the lab; it has not come back in eight runs.

### The arrival

Nobody can be served until the crowd has been noticed, a copy has left the cohort, and it has spread. At 10 Mbit/s and 50 ms we reckon 0.6 s for that.
The readers who came meanwhile are then served from what the caches have to spare, which takes 0.8 s more in a network of 72. So the floor there is about 1.4 s (calculated).

- **Whole copies blocked the way**, for 0.4 to 0.8 s each. A member with a declared limit now sends one only if it will have left in 200 ms, and otherwise answers with a `Detour`: take pieces.
  Pieces that are queued when the crowd is noticed lose their places. A `Detour` names caches, which replaced the reader's asking again for heads.
- **Lanes.** In the binary tree each step down passed on whole copies. Now each cache passes on a quarter of the pieces, and gets the rest from three neighbours.
  Simulated with about 540 caches, the first readers took 1,518 ms by the old tree and 1,217 by lanes; with 65 the gain is under a tenth.
  Lanes given by place in the list failed when members knew different peers (p99 322 to 411 ms around a write). A cache's rank now decides its lane (264 to 276).
- **A cache with no declared limit refused nobody**, so the first to be named queued seconds of readers ahead of the caches that they had to feed. It now refuses once eight pieces are undelivered: 1,579 ms where it had been 2,488, simulated.

These were simulated and dropped. None was committed.

| | why not |
|---|---|
| Readers remember the caches that lied. | p50 falls from 171 to 122 ms, but p99 stays, and a liar need only keep silent. |
| Caches' asks go before readers'. | About 3% of the arrival. |
| Readers wait until a cache has every piece. | The arrival was a tenth longer. |
| Pacing the calls that recruit; sending pieces in order of their numbers. | No clear gain. |
| Eight lanes. | Better with many caches, but the longer requests hurt a cohort at 5 Mbit/s. |
| Each cache offers its uplink in shares to the members that use it. | It used a quarter fewer caches where members know different peers. But a liar who offers everything would draw seven times its share of readers. |

### The result

    ./lanternlab run docs/scenarios/crowd-10.toml --seed 1

Measured on five cores of a busy machine, for 60 s with two writes. No read missed or was stale. The bound is 284 ms, and the arrival lasts until nine reads in ten are within it.

| cohort at | p99 from 5 s after the arrival, ms | the arrival, s | p99 of all reads, ms |
|---|---|---|---|
| 10 Mbit/s, before (one run) | 285 | 5.0 | 3,063 |
| 10 Mbit/s | 244, 249, 254 | 1.25, 1.5, 1.75 | 636, 697, 708 |
| 5 Mbit/s (`crowd`) | 215, 236 | 1.25, 1.5 | 533, 893 |

`crowd-20.toml` saturated the five cores, and 98% of its reads timed out. So the rest is **simulated**, in which no packet is lost and computing takes no time. Each cell is the worst of three seeds.

| | peers that served | the arrival, s | p99, ms: calm | the 3 s from a write | the 4 s from the deaths |
|---|---|---|---|---|---|
| `-cohort 20 -peers 400`: 2.8 Gbit/s | 294 | 1 | 211 | 259 | 263 |
| `-cohort 50 -peers 1000`: 7 Gbit/s | 555 | 1 | 209 | 259 | 263 |
| the same with `-cold -unsure`: new readers, and caches with no declared limit | 528 | 1.5 | 251 | **285** | 284 |
| `-cohort 50 -times 35 -peers 8000 -known 1600`: 12 Gbit/s | 2,875 | 2 | 230 | 276 | 259 |

With real packets and undeclared caches, at half of `crowd`'s rate, the arrival took 1.5 s, against 2.5 before (one run each). At the full rate it took 3 to 6 s, and 3 before; the lab then uses most of its five cores.

**Pieces have a price when nothing is hot.** With 16 peers capped at 50 Mbit/s, no delay, and 80 reads a second of up to 1 MiB, half as many reads took over 284 ms.
But p99 was 695 and 896 ms against 609 and 721, and an operation took a quarter more CPU (two runs each; the "before" also lacks other changes of that day).

### Still not done

- The arrival is over the bound, and must be: no uplink of the cohort can serve those readers.
- A member's first call to a cache carries its charter, which is too long for a datagram. A thousand caches mean a thousand connections, which has never run.
- Each member recruits as if the others knew the same peers. Where they do not, there are three times the caches that are needed.
- Once a block is hot every query counts as demand. A stranger's flood of them can raise the number of caches to the limit, though it cannot choose what they hold.
- In one run at 5 Mbit/s a handover fell within a write, and reads took a second for two seconds. We did not find why.
