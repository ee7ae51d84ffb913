# Hot blocks: a line of caches for each piece

**What ships.** Each piece of a block has a *line* of caches, which every peer can work out from the directory. Once a block takes a tenth of its members' uplinks, they recruit caches as holders beside themselves,
and have them filled whenever it is written. Heads and guides name them, so a new reader's first flight goes to them. A cache holds one piece and passes it to three more, so a revision costs the cohort one to three copies.
Heads always come from the cohort and pieces prove themselves, so a cache cannot make a read stale or wrong.

The code is [`peer/hot`](../internal/peer/hot), and [the design](../docs/design.md#hot-blocks) has the rules. The next section is about this third design. The rest is about the second, which was last in `df229703`, and from which it takes its lines.

## Holders beside the members

The second design sent readers to caches *in place of* the members. In traces of `town`, that was 400 ms of the slowest reads' 670. Six readers in half a second made a block hot, and they then met caches that were empty, dead or lying.

| option | result |
|---|---|
| No caches | `town` improves, `home` collapses, and a fifth of all reads at full size cannot be served (calculated). |
| Start only after 300 ms of excess demand (`ea7ed808`) | A third of the uplinks no longer started caches. But at half of 20 Mbit/s, p99 rose from under 400 ms to between 420 and 810, at each setting that we tried (simulated). A later start is a colder one. |
| **Two states: warm and crowded** | A warm block has caches, and members still serve everything, so a mistake costs one copy and no reader's time. Only a crowded one turns readers away. |

Guides do not know what is hot, and gossip would take 14 s to tell them. So one that is asked three times about a block asks a member. It passes on the charter too, which at 2,700 reads a second would otherwise take most of a member's uplink (calculated).

These are p99 in ms from two seconds after the crowd came, at `80771237`, with one run each. The methods are [as before](#the-result).

| | second design | third |
|---|---|---|
| simulated, once the cohort's uplinks | 322 | 328; the median is 169 |
| simulated, five times | 349 | 388; the median is 169 |
| the same, if votes are never held | | 647, so the hold stays for crowds beyond the cohort |
| simulated, 2,700 reads a second, 1,000 peers, a write every 2 s | not run | 532, the median is 192; in the first second p99 is 3,212 |
| `crowd-town`, measured | 492 | 430 |
| `crowd-narrow-20`, measured at `cd29c637` | nearly all missed | 24 of 1,221 missed, the median is 225, and 7% are unconfirmed |
| the same at `80771237`, with another seed and a delay line that was 46 ms late | | **811 of 1,231 missed** |

So a sudden crowd's tail is no better in simulation, and the seeds and the readers differ too. The gain is meant for steady demand below the cohort's limit. **We have no valid pair of runs that shows it on real packets:** the machine was too busy.

What failed on the way:

- **Members named liars for seconds.** They now read each cache's piece themselves, which costs only their downlinks. With that, and without naming late caches, a test of four times the uplinks went from failing about one run in three to none in ten. A cache that lies only to strangers is still named.
- **Readers who came just before a crowd** knew of no cache, and were refused for up to two seconds. Members now serve everybody for the first second.
- **Distant readers were not counted,** since they ask for the proof with the head. In `world`, members had a second queued and named no cache.
- **Caches answered guesses with pieces that the new revision lacked.** They are now told when a block shrinks.
- **On 2 Mbit/s, three hedging caches for each piece kept some lines empty.** With each piece leaving the cohort once, and more patience in guides, reads served went from 680 (a run with a late delay line) to 1,197. In simulation, where nothing is lost and a fifth of the caches are bad, the same change doubled the median to 1,144 ms.
  In the bad run, members took their lines for 1 Mbit/s, and refused most heads and proofs. Caches carry neither.
- **Every cache at the top of a line filled from the cohort.** For 1 MiB rewritten twice a second on lines of 20 Mbit/s, that was 2.1 copies of each revision. Filling the second from the first made it 1.0, but took p99 from 400 ms to 830. Waiting only 150 ms for the first gives 1.1 copies and 405 ms (simulated, three or four runs each).

Among 40,000 guides, only the few busiest blocks are asked about often enough for guides to know their caches. The others' new readers learn of them from heads, a round trip later.

### In a small network

`home` with 15 peers on four cores, where the delay line runs late, began to lose 6% of its reads. We first blamed [the line's rate](one-line.md), which did fall too far, but mending that changed nothing: 138 misses, and then 143.
The holders were the cause. Only eight peers are outside a cohort, and each sits in about half of the others, so fills and checks took from lines that readers needed.

| about 2,300 reads; one run each, beside other runs | reads that failed |
|---|---|
| as it was, seed 2, twice | 353 and 716 |
| no caches, seed 2 | 0 |
| with under 14 other peers, holders only while readers steadily want more than the cohort's lines; seeds 2 and 3 | 0 and 0 |

The bound of twice the cohort is a judgement, and we tried no other.
To wait until demand was known to be steady made a true crowd collapse, so one that has wanted more than those lines for half a second gets holders too. [reads-1500](bugs/reads-1500.md) has the figures.

### A crowd's first seconds

[faults-31](bugs/faults-31.md) and [reads-1500](bugs/reads-1500.md) were both queues that holders took on when a crowd came. These five changes ship:

- **Whole lines.** A member minds all of each line that it names.
- **Rank.** A holder that is filling ranks above one with a queue.
- **Waiting checks.** A crowd's holder is not checked while it has a queue.
- **Spare lines.** A member serves a piece itself while all its holders have queues as long as its own.
- **An even draw** among the soundest holders.

This is the crowd of faults-31, simulated. We tuned on the test's own seed, and runs differ only by chance. The options were switches that were not committed.

| p99 in ms, where the bound is 400 | runs | median | worst |
|---|---|---|---|
| before | 60 | 316 | 520 |
| only whole lines | 24 | 342 | 425 |
| only a queue ranked below filling | 24 | 321 | 489 |
| only the naming members spread so that some mind each place (not kept) | 24 | 337 | 431 |
| only every member minding every place, as in `7748687b` (not kept) | 24 | 447 | 716 |
| whole lines and rank | 40 | 335 | 436 |
| whole lines, rank and spare lines | 40 | 315 | 382 |
| rank, waiting checks and spare lines | 60 | 288 | 364 |
| all but the even draw | 60 | 269 | 413 |
| the same, with filling ranked as sound (not kept) | 50 | 261 | 338 |
| all five, with filling ranked as sound (not kept) | 50 | 228 | 261 |
| **all five** | 200 | 223 | 302 |

No change that we tried alone helped: a holder that members have come to know is of no use while they pass it over, and more members who know it make more checks. Waiting checks, spare lines and the even draw were not run alone.

This is the crowd of reads-1500, with whole lines and with filling ranked as sound. Each figure is one run, of seed 1 or 2.

| | seconds | reads that failed |
|---|---|---|
| nothing more | 10 | 480 and 439 of about 660 |
| waiting checks | 10 | 426 and 437 |
| those, and members spend three quarters of their lines, not one, while holders have queues (not kept) | 10 | 122 and 47 |
| no checks at all (not kept) | 8 | 5 and 68 of about 530 |
| no checks, and holders for any burst (not kept) | 8 | 76 and 26 |
| waiting checks, and heads do not say "crowded" while holders have queues (not kept) | 8 | 254 and 24 |
| **waiting checks and spare lines** | 8 | 0 and 0 |

We had guessed at dead parents for the first bug, and at the late start for the second. Both guesses were wrong. What remains is [reads-1501](bugs/reads-1501.md).

### Among sixty busy peers

Here holders pay. These are large reads in `home`, for 30 s on 32 cores. Of three pairs of runs, only one of each kind was valid, and their seeds differ.

| p50/p99 in ms | measured | missed | simulated, three seeds | missed |
|---|---|---|---|---|
| with holders | 729/2,916 | 0 of 2,736 | 327/1,328 | 0 of 13,525 |
| `no_caches` | 389/7,012 | 7 of 2,807 | 310/miss | 370 |

But they were dear. We counted every peer's replies in two runs. The mean uplink carried 14 of its 20 Mbit/s. Holders sent readers 22 MB/s, for which they took 12 MB/s in fills and 3 in checks.
A member dropped a holder for the queue of the moment and took the next in the line, which had to be filled and then checked by seven members. The downlinks of the busiest members were nearly full too, at 14 to 18 Mbit/s.

**What ships.** A filled holder keeps its place, and is named, through a queue. A peer is passed over if its *own* blocks steadily take half of its uplink. A holder does not fill from a first in line that has been passed over. One that has passed its check is read every two minutes, not every 20 s.

| 34 s, with deaths at 1 s; three seeds, alternating; all valid, and no read missed | before | at `297e958f` |
|---|---|---|
| large reads, median | 508, 500, 508 | 463, 459, 463 |
| p99 | 2,294, 2,621, 2,785 | 1,769, 2,392, **3,211** |
| p99.9 | 3,277, 5,177, 4,162 | 2,851, **7,799, 8,323** |
| small reads, p99 | 319, 688, 336 | 315, 352, 340 |
| reads of damaged blocks, p99 | 2,228, 1,262, 2,818 | 1,786, 1,458, 1,491 |
| unconfirmed, % | 4.5, 2.6, 5.9 | 1.3, 2.6, 2.8 |
| writes missed, of about 400 | 8, 0, 16 | 1, 3, 2 |
| processor time, ms for each call | 139, 130, 142 | 121, 124, 121 |

So the median and the cost gain about a tenth. **No gain in p99 is shown, and p99.9 was worse in two runs of three.** We have not traced those reads. Seats are dealt anew in each run, and matter much. `world` was not run, and `town` only in simulation, with a similar set of changes: p99 was 340 before and 327 after, on one seed.

Each change is a switch in `d7416e0c`, which also has the simulation. That has the shipped readers, holders and uplink queues, but no full downlinks, and half of the real fills.

| simulated; geometric means of three seeds, on which we tuned | p50/p99 | bytes sent for each one wanted |
|---|---|---|
| before | 349/1,243 | 1.57 |
| only fewer checks | 346/1,226 | 1.56 |
| only keeping places | 331/1,174 | 1.50 |
| both, and passing over the loaded | 328/1,143 | 1.50 |
| those three, and naming through a queue | 324/1,163 | 1.50 |
| those three, and not filling from a busy first | 330/1,184 | 1.50 |
| those three, and no loaded peer even for a crowd | 324/1,193 | 1.50 |
| those three, and fills spread evenly over the living members (not kept) | 324/1,174 | 1.50 |
| those three, and no first try for a cache with a queue (not kept) | 325/1,157 | 1.50 |
| those three, and a fill that waits 200 ms for a member, not 700 (not kept) | 323/1,130 | 1.50 |
| those three, and half as many holders (not kept) | 327/1,187 | 1.48 |
| those three, and warm only at a fifth of the uplink (not kept) | 325/1,708 | 1.42 |

Only the third row and the last stand out from the noise. On real packets we played the same ten seconds of load over and over, with other switches each time. One of three such runs was valid.
There, fills and checks took 122 MB before, 98 with kept places and fewer checks, and 80 with about what ships. A longer wait for the first in a line took p99 from 1,310 to 4,144.

We guessed that the line's controller sank under this load. It did not: the busiest peers rated their lines at 18 Mbit/s, and fixing the rate gained nothing that we could see.
In three of four slow reads, some member knew of a revision whose bytes it lacked. So the next place to look is the hot cohort's downlinks, which the writes fill.

## The problem

At full size the busiest block would need about 12 Gbit/s from seven volunteers. A crowd of anywhere from half of its cohort's uplinks to twenty times should have a p99 within 400 ms on `town`
from two seconds after it arrives, while the block is rewritten and with nobody told the speed of a line.

Our first caches, which were last in `098fed6`, held whole blocks in four trees. They did well under a declared limit, with a p99 of 225 to 254 ms once a crowd had settled. But on real packets with no limit,
a crowd that just filled the cohort's uplinks **missed 931 of 1,504 reads** (measured, one run). They also gave up on a block that was rewritten more than once a second, and took 1,315 lines, with a model of the uplink of their own.

## What should a cache hold?

| option | what a revision costs | why, or why not |
|---|---|---|
| The whole block, in one tree or in four | a block for each cache | It took about a second to spread, and the caches saved nothing unless a revision had more readers than there were caches. |
| **One piece** | 64 KB for each cache | A step down a line takes half a round trip and three pieces' time. Rewriting twice a second needs no special case. A reader must talk to more peers. |

## Who decides?

We built the last two of these.

| option | why, or why not |
|---|---|
| A cache fetches whatever a reader names. | Strangers would choose what fills the memory. |
| A head carries a signed ticket, which the reader shows to the cache. | Nobody would know which caches are dead, so with a tenth dead over half of all reads would wait for a hedge (calculated). |
| A member tells each cache what to fetch, and from whom. | This was the first design. It needed charters, lists of parents, and a ban on members whose parents failed. |
| **A member names only the revision and the piece.** | The cache finds the cohort and its own parent in the directory, so a bad member cannot misdirect it. The same call, twice a second, shows who is alive and how fast. |

Demand is counted in queries, which cost a stranger little. So recruiting only *allows* a fetch: a cache fetches a piece when somebody asks for it, or ahead of time if somebody asked for the one before.
Queries alone make nobody fetch anything. They can still make a block hot, which costs its readers a round trip, its writers up to a second, and each member up to 1,024 short calls twice a second.

## When is a block hot?

We first waited for a queue in the shaper. But a shaper holds nothing back until it has seen flights queue, and for a crowd of new readers that took 0.7 s. The backlog then lasted up to five seconds.
So a block is also hot as soon as it asks for more than the line has been seen to carry. A member on a fast line may thus send readers to caches without need. That costs them a round trip, where a whole copy in every cache used to make such a mistake dear.

| `crowd-town`, with slightly different liars; measured, one run each | p99 from 2 s on, ms |
|---|---|
| only once there is a queue | 1,589 |
| **also by demand** | 573 |

## Who waits for a new revision?

Until a write is saved the old revision is the right answer, so it is better for one writer to wait than for the crowd. The first design held each vote until the caches had reported back.
Now the wait is calculated, from the member's speed and the length of the lines: about a quarter of a second at twenty times on `town`. With no wait for the steps down the lines, p99 at five times was 425 ms; with it, 352 (simulated, with a change to the readers' patience as well).

## The result

Blocks are of 512 KB. Figures are p99 in ms, from two seconds after the crowd came. They were taken at `9384be4`, since when fewer of the caches that have yet to answer are named.

**Simulated,** with `go test ./internal/peer/hot -run Town -v -times N`; one seed. Every line has 50 Mbit/s and every reader is new and routeless. No packet is lost, computing takes no time, and each peer knows its speed.
A tenth of the other peers send wrong bytes, and another tenth fall silent at 4 s.

| times the cohort's uplinks | other peers | rewritten every | caches | until the deaths | to the end, at 7 s |
|---|---|---|---|---|---|
| 0.5 | 600 | 0.5 s | 32 | 275 | 268 |
| 1 | 600 | 0.5 s | 56 | 396 | 322 |
| 5 | 600 | 0.5 s | 231 | 357 | 349 |
| 20 | 1,000 | 2 s | 823 | 359 | 371 |
| 20 | 600 | 0.5 s | all | **414** | **584** |

**Measured,** on four cores of a busy machine; one run each. At 83 reads a second those cores are over three quarters busy, so the larger multiples have a slower cohort.

| | times | cohort, Mbit/s | p99 | missed | with the first caches |
|---|---|---|---|---|---|
| `crowd-town`: real packets, routeless readers, no limit declared, 15% bad peers, a write every 2 s | 0.5 | 50 | 311 | 0 | 348, of all reads |
| the same | 1 | 50 | **492** | 0 | 62% missed |
| the same, with 40 peers in place of 30, and another seed | 1 | 50 | 393, and **401** at `7def9ad` | 0 | |
| the same, with 36 peers and a write every 4 s | 5 | 5 | **7,471**; the median was 336 | 0 | |
| the same, with 44 peers and no writes | 20 | 2 | **it collapses** | all | |
| `crowd`: loopback, warm readers, a declared limit, a write every 20 s | 20 | 5 | 373 | 0 | 215 to 236, from 5 s on |

The first caches were quicker in `crowd`, where a reader could get any piece from any cache. A write there now takes 2 to 2.7 s, where it took about one, though part of that is the members' exchange of its pieces.
At 2 Mbit/s the lab itself was overloaded, with its delay line 0.3 s late. In both such runs the block could not be read back within 10 s afterwards, which the checker counts as a broken promise. With `no_caches` every read missed too, but the block was read back. We have not found the cause.

**Five and twenty times were never run on real packets with a cohort at 50 Mbit/s.** They need about 20 and 80 cores.

A cohort on narrow lines that it has not been told about misses the target, and the cause is below the caches. A flight of 64 KB overflows the router of a 5 Mbit/s line, and new readers cannot see the queue, so the shaper
is slow to start and then settles at half of the line's speed. The first three copies took up to 3.7 s to leave the cohort, where the lines allow 0.4 s. Counting lost packets as a sign of a queue took that only to 2.8 s, so we did not keep it.

`home` ran on too few cores to judge by: with caches and without, the median large read took 549 and 827 ms, but the delay line was itself 28 and 93 ms late. `world` was not run.

## What failed

- **Members that served whoever turned to them drowned.** With a cohort at 5 Mbit/s, 7,157 of 9,671 reads missed: late heads left readers without caches, which made the heads later.
  A member now spends a quarter of its uplink on such readers, and names another cache to the rest.
- **Caches that turned to the members when their parents were slow** only made the parents slower. A cache now waits longer the further down its line it is.
- **Naming caches for only every other piece** kept heads short, but left three for some pieces, and too often all three were bad. Naming one for each piece took `crowd` from 442 ms to 373.
- **Dead caches used up a reader's budget for hedges,** and it then waited four seconds. A call to a cache now ends much sooner.
- **Readers outran the news** in the first design, whose caches waited for a member's word. Now a cache that has not been told says so, and the reader asks the next.

## Our wrong guesses

We expected a queue to be the natural sign of a crowd. It is, but it comes too late.

We thought that a reader's patience could protect the members, and built that first. It made every unlucky read slow, and protected nobody when the heads themselves were late.

For the first design we blamed needless caching on rewrites. The larger cause was chance: two reads of 1 MiB within a second bought sixteen copies, and peers moved seven times the bytes that they needed to.

## What is left

- A line that becomes slower is not noticed for minutes, since the shaper never goes below a speed that it has seen.
- Blocks under 12 KB are never cached. They have [proxies](proxies.md) instead.
