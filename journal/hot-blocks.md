# Hot blocks: a line of caches for each piece

**What ships.** Each piece of a block has a *line* of caches, which every peer can work out from the directory. When readers ask a member for more of one block than its uplink easily carries,
it recruits as much of each line as the demand needs, and its heads name those caches in place of the bytes. A cache holds one piece and passes it to three more, so a revision costs the cohort three copies, however large the crowd.
A vote on a hot block waits for about as long as the caches need. Heads always come from the cohort and pieces prove themselves, so a cache cannot make a read stale or wrong.

The code is [`peer/hot`](../internal/peer/hot), and [the design](../docs/design.md#hot-blocks) has the rules. The target is met in simulation, and only in part on real packets: see [the result](#the-result).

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

- A member cannot tell that a cache lies to readers, and goes on naming it. With a tenth lying, most new readers pay one more round trip.
- Every routeless reader gets the charter from all seven members. At twenty times that alone is a third of their uplinks (calculated).
- A line that becomes slower is not noticed for minutes, since the shaper never goes below a speed that it has seen.
- Blocks under 12 KB are never cached.
