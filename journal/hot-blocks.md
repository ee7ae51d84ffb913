# Hot blocks: caches that need no trust

**What ships.** When a block is hot, each member recruits from 16 to 1,024 other peers as caches, and its heads name some of them in place of the bytes. Heads always come from the cohort, and each piece of a block proves itself, so a cache cannot make a read stale or wrong.
The pieces spread through four trees of caches, one for each *stripe* of the block. A member holds its vote on a new revision until most of its caches have it. The code is [`peer/hot`](../internal/peer/hot).

Except where a later one is named, the figures are from commits up to `753a175`. Readers and caches have since been given one shared way to fetch pieces, and members now measure their uplinks.

## The problem

At full size the busiest block would need about 12 Gbit/s from seven volunteers. We aimed at a block of 512 KB that draws twenty times what its cohort's uplinks can carry.
Reads were to take at most 284 ms, which is 200 ms and the transfer at 50 Mbit/s, and to see a new revision at once.

Four cores cannot run hundreds of caches, so the scenario `crowd` caps the cohort at 5 Mbit/s and 65 other peers at 50. It makes 167 reads a second at a round trip of 50 ms, among peers that lie, withhold and die.
Without caches, 1,687 of 1,692 reads missed. With them, none of about 9,700 did.

## Who decides what a cache holds?

We built only the last of these.

| option | why, or why not |
|---|---|
| A cache fetches whatever a reader names. | A request of 100 bytes would draw a megabyte from a member, and strangers would choose what fills the memory. |
| A member appoints a cache for a block, and readers name the revision. | Made-up revisions would travel up the tree, and any limit on them would also shut out the real one. |
| Readers work out the caches from the block's id. | They would need a list of peers, which nobody has, and nobody would know which are dead. |
| **A member names the revision, and where to get it.** | A reader can only take or wait. The same call, repeated twice a second, shows who is alive and how busy. |

Each member recruits for itself, so there is nothing to agree on. All of them rank peers by a hash of the block and the peer, and a cache fetches only from lower ranks. Trees that overlap then share their copies, and cannot wait for each other in a circle.

## Who waits for a new revision?

A new revision takes about a second to reach all the caches. At first the whole crowd waited for it. But until a write is saved, the old revision is the right answer, so a member now holds its vote while the caches fetch the proposal. One writer waits in place of the crowd.

| `crowd`, measured, one run each | the crowd waits | **the writer waits** |
|---|---|---|
| reads over the bound at each of two writes | 139, 90 | 18, 8 |
| a write, ms | 120 | 980 |

## How the pieces spread

In our first tree, each cache passed whole copies down. Now each passes on a quarter of the pieces, and gets the rest from three neighbours.
With about 540 caches, the first readers took 1,518 ms by one tree and 1,217 by four (simulated). With 65 caches the gain is under a tenth.

A cache's rank decides its stripe. Dealing stripes by place in a member's list failed when members knew different peers: p99 around a write was 322 to 411 ms, against 264 to 276 by rank.

We simulated these too, and dropped them.

| option | why not |
|---|---|
| Readers remember the caches that lied. | The median falls from 171 ms to 122, but p99 stays, and a liar need only keep silent. |
| Caches' requests go before readers'. | It gained about 3% of the time that a crowd's arrival takes. |
| Readers wait until a cache has every piece. | The arrival was a tenth longer. |
| Eight stripes. | They are better with many caches, but the longer requests hurt a cohort at 5 Mbit/s. |
| Each cache shares out its uplink among the members that use it. | It used a quarter fewer caches, but a liar who offers everything would draw seven times its share of readers. |

## The result

    ./lanternlab run docs/scenarios/crowd-10.toml --seed 1

This was measured on five cores of a busy machine, for 60 s with two writes. No read missed or was stale. The *arrival* lasts until nine reads in ten are within the bound.
"Before" lacks the stripes, the detours and several of the fixes that are listed below.

| cohort at | p99 from 5 s after the arrival, ms | the arrival, s | p99 of all reads, ms |
|---|---|---|---|
| 10 Mbit/s, before (one run) | 285 | 5.0 | 3,063 |
| 10 Mbit/s | 244, 249, 254 | 1.25, 1.5, 1.75 | 636, 697, 708 |
| 5 Mbit/s (`crowd`) | 215, 236 | 1.25, 1.5 | 533, 893 |

**The arrival misses the bound, and must.** Nobody can be served until the crowd has been noticed, and a copy has left the cohort and spread. At 10 Mbit/s, in a network of 72, we calculate about 1.4 s for that and for serving those who came meanwhile.

Faster cohorts saturated those five cores, so the rest is **simulated**, with `go test ./internal/peer/hot -run Town -v` and the flags shown. No packet is lost, and computing takes no time.
A tenth of the caches lie, and a twentieth die at once. Each cell is the worst of three seeds.

| | peers that served | the arrival, s | p99, ms: calm | the 3 s from a write | the 4 s from the deaths |
|---|---|---|---|---|---|
| `-cohort 20 -peers 400`: 2.8 Gbit/s | 294 | 1 | 211 | 259 | 263 |
| `-cohort 50 -peers 1000`: 7 Gbit/s | 555 | 1 | 209 | 259 | 263 |
| the same with `-cold -unsure`: new readers, and caches with no declared limit | 528 | 1.5 | 251 | **285** | 284 |
| `-cohort 50 -times 35 -peers 8000 -known 1600`: 12 Gbit/s | 2,875 | 2 | 230 | 276 | 259 |

Pieces have a price when nothing is hot. With 16 near peers capped at 50 Mbit/s, half as many reads took over 284 ms as with whole copies. But p99 was 695 and 896 ms against 609 and 721, and a call took a quarter more processor time.

## Noticing a crowd that asks for pieces

The shared fetcher made a crowd's arrival slower: p99 of `crowd` went from about 600 ms at `ac73bdf` to about 1,000. Traces of every slow read, and of every cache's fetches, showed why.

- **Members noticed the crowd late.** Readers no longer ask for a distant block whole, so only their requests for pieces counted, and the first caches were recruited after 130 to 230 ms, not 60. A member with a declared limit now counts the whole block when a query asks for bytes that will not fit, and recruits after 70 to 85 ms.
- **The first caches waited behind readers who were then sent away.** Those had queued for up to 400 ms in the meantime. On noticing a crowd the member forgot its queue, but let everyone in it sleep on. It now wakes them.
- **A parent that denied having the pieces was asked four times,** over 600 ms, before the next source was. It now loses its preference at the first denial.
- **Readers asked the first head's two caches for all eight pieces.** Until enough heads have come, they now ask each for one. Caches also wait 500 ms again, not 375, before they ask a second parent.

| read p99, ms | `3cc1494` | with these changes |
|---|---|---|
| `crowd`, measured on four cores, alternately, seeds 1 and 2 | 999, 967 | 655, 606 |
| its first 10 s | 1,507, 1,458 | 1,065, 1,065 |
| runs of 10 s on a busier machine, five seeds, a few commits earlier | 1,393, 1,344, 1,344, 1,114, 1,163 | 1,344, 1,147, 1,114, 1,229, **1,688** |
| the first quarter second, simulated (`-cohort 5`), the mean of 16 seeds | 1,528 | 1,413, and lower in 14 |

The changes were measured together. One run is too noisy to tell them apart: the cohort, and so the liars in it, differ from run to run, and the short runs show no gain on average. A write took about 1,100 ms at worst, against 1,000.

## What failed

- **Whole copies blocked the way to the caches,** for 0.4 to 0.8 s each. A member with a declared limit now sends one only if it will have left in 200 ms. Otherwise it answers with a *detour*, which tells the reader to take pieces.
- **A new revision took 3 to 5 s to spread.** Every waiting reader asked three caches for each piece, and caches that were refused went to the cohort, whose heads then queued behind pieces.
- **One run drowned for 35 s, with 361 misses.** Readers with no caches filled the members' uplinks, so recruiting timed out, so there were no caches. With readers of a hot block kept to a quarter of the uplink, the same seed recovered in 7 s.
- **A reader outran the news.** One test failed 10 times in 400, when a reader reached a cache before the member's word of a new revision did. A cache now waits briefly for that word, and the unchanged test passed 500 times of 500.
- **There were at most 64 caches.** With the cohort at 20 Mbit/s, reads took 6 s or failed (simulated). The number now follows from the demand.
- **A dead cache was named for four seconds,** until a call to it timed out. One whose answer is 300 ms late is now named only for want of others.
- **A cache with no declared limit refused nobody,** and so queued seconds of readers ahead of the caches that it had to feed. Refusing took the arrival from 2,488 ms to 1,579 (simulated).

## Our wrong guesses

We blamed the second after a write on the caps of 5 Mbit/s, but a cohort at 50 also took 0.8 to 1.2 s. It was the tree.

We blamed a miss at 10 Mbit/s on the lab's five cores, but reads were over the bound even in seconds when the lab was only 2 ms late. The simulation, which has no processors, missed in the same way, and showed why in seconds.

## What is left

- The full rate has never run on real processes. A thousand caches would mean a thousand connections at each member.
- A member cannot tell that a cache lies to readers, and goes on naming it. Each reader who is sent there pays a round trip.
- A bad member can make any peer fetch junk with half of its bandwidth. It cannot push out what is being read.
- Where members know different peers, there are three times as many caches as are needed.
- Blocks under 12 KB are never cached, and a member has at most eight hot blocks.
