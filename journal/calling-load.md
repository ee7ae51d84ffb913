# Load at a caller: one table, one limit, one throttle, one budget, one fetcher

**What ships.** A caller keeps one table of its peers' round trips and health, and every wait and hedge derives from it. One adaptive limit decides how many calls run, and refuses at once in an overload.
A throttle holds back a share of the calls to a cohort that has warned of an overload, writes first. One budget pays for hedges and retries. One fetcher gets bytes for readers, repair, audits and caches. Nothing asks whether a peer is near or far. [The design](../docs/design.md#load) has the table of mechanisms,
and [slow lines](slow-lines.md) the timeouts.

## The problem

Each earlier collapse had been given a mechanism of its own, tuned on loopback: a gate with nine constants, seven estimators of delay, five fetchers, three rules against hedging too much, and a fork at a round trip of 20 ms. They failed off loopback.

- A read's patience went by its nearest member. Where distances differ, 60% of small cold reads on a healthy network were unconfirmed.
- With five members cut off a read took 1.6 s, most of it in asking the silent for a newer route.
- A slow line with a short round trip looked near, and a reader fetched every block seven times.
- The benchmark timed paths that no real reader takes.

## What we chose

**How long to wait for a member.** Twice its own smoothed round trip and a margin, which allows for one lost packet. The hard case is a member never met, and for most readers that is every member.

| option | |
|---|---|
| By those who have answered | The old rule. Four members in one's own region say nothing of the other three. |
| A second, as TCP does | With a tenth of the peers dead, 2.6% of cohorts cannot confirm (calculated), so p99 in a storm would be that second. |
| **By all the peers that this client has met** | It is kept with the routes. In a town that is 150 ms. A client that has met nobody allows about 300. |

Before it goes by f members or fewer, or says "absent", a read waits half a second, once. Those who stay silent are then asked last for the way.

**How many calls at once.** We had turned down a limit that shrinks with latency, because sizes differ a thousandfold and distance is no load. This one compares each call with those of its size under a light load.
If all calls get slower for good, the limit falls to that light load, learns their new time there, and grows again. Only a call over 4 s takes it lower, or reads that queue behind writes.
It keeps the gate's rule for [telling a stall from an overload](load.md), except that the queue must *grow*: `add` keeps a long queue on a slow line, and must never be refused.

**When a cohort is overloaded.** A limit on concurrency does nothing for thousands of callers who each have one call in progress. So each also keeps a pressure for the cohort, which rises with the share of its calls that
[members warn or refuse](load.md#the-queue), and each unit of which halves the share that it sends. The rest are refused at once, or wait if they have no deadline. Figures are the share of the peak that is kept at twice capacity, simulated, for one busy caller and for a hundred small ones.

| option | kept | |
|---|---|---|
| Retry out of the budget, then leave the cohort alone for a moment, and hold writes while reads look slow | not simulated | What we had, with eight constants. Reads earned so many retries that refused writes came straight back. |
| Each refusal halves the share, and each call that is sent undoes a little of that | 60%, 24% | A busy caller has hundreds of calls refused together, falls to its floor, and is back a moment later. |
| Each refusal counts by the share of calls that it stands for | up to 80%, but not for both | The members spend too much on refusing. |
| **The same, with warnings that come before any refusal** | 87%, 91% | |

Pressure rises by at most one and a half units a second, and fades with a memory of 4 s. With two thirds of that gain and a memory of 3 s, a hundred callers collapsed the cohort. With a memory of 6 s it was idle for too long after the first warnings.
A warned read also stops the caller's writes, and a caller that writes holds its reads back only after two seconds of warnings. **We first averaged the rate of calls over those same 4 s**, so a new client took each of its first warnings
for several, and `many` missed 8 to 27% of its reads in its first seconds. Over a second and a half it misses 0.4%.
The load still swings on real processes, with a period of about seven seconds, since a warning comes a second after its cause.

A new client does not know how large its blocks are, and guesses at sixteen pieces. When all of its first reads did, a hundred new clients trebled their own load just when it was slow, and half of their reads were missed. Now one read at a time does.

**When to hedge.** When a request has taken longer than others of its size lately do, by their mean and four deviations, and the budget allows. Only a source that has overtaken the late one is asked, so a cause that all share draws no hedge.
We had once rejected a budget, since false hedges would spend it and starve the reads that met a real staller. So it also gains a token a second.

**Whole or in pieces.** We wanted pieces for everyone. But each member then loads and hashes the whole block to serve a part, which in a burst once cost 24 CPU-ms a read against 15 to 22.
So one request may ask for 96 KB, doubled for each round trip that fits in 30 ms, and only once bytes have been seen to come in good time. That is one fetcher with one parameter, but a reader on loopback does still get whole blocks.

## Before and after

All are measured, one run each, on two to four cores of a busy machine, with the old and the new side by side or in turn. "Before" is `ac73bdf`. "After" is various commits of the same day,
and has the [servers' new queues](../docs/design.md#load) too, except in the rows marked \*. Times are p50 and p99, in ms.

| scenario | before | after |
|---|---|---|
| `cold`, reads \* | 118, 180 | 118, 170 |
| `lossy`, small reads; large \* | 119, 180; 213, 336 | 119, 180; 207, 365 |
| `town`, routeless: small; large | 174, 348; 287, 524 | 135, 336; 266, 455 |
| `world`, cold, 30 s with no deaths: small; large | 180, a miss; 655, 2,359 | 197, 336; 430, 1,737 |
| the same, unconfirmed | 22% | none |
| `world`, cold, the whole storm: small; large | 164, 504; 492, 2,081 | **231**, 541; 492, **2,851** |
| the same, unconfirmed; writes missed | 34%; 26% | 5%; 19% |
| `paused`, at 100 reads and 20 writes a second: reads; writes | 2.8, 82; 12, 125 | 3.4, 69; 18, 133 |
| `slow`, likewise | 2.5, 26; 11, 71 | 3.2, **43**; 15, 90 |
| `crowd`: p50; p99 in the first 10 s; the worst p99 of a later 10 s | 178; 1,212; 393 | 166; **1,491**; 258 |
| 15,000 reads and 2,000 writes a second from two clients: reads served in the first 10 s | 85,000; and 74,000 | 113,000 when run in turn; **61,000** side by side |
| `stall`, cut to 14 s, four runs: reads missed | not run | none |
| `many`, two runs each: reads missed in the first 10 s; in the next 10 s | none; none | **17 and 24%**; none |
| the same: writes saved of 10,109 | 1,338 and 2,119 | 1,266 and 833 |

`many` was worse at its start, because a caller then learned of an overload only from a refusal. [Load at a server](load.md#before-and-after) has its figures with warnings.
Small reads in `world` are slower because they now wait to be confirmed. The slowest large reads of its storm are slower as well, and we have not found out why. A crowd's first seconds have [since been mended](hot-blocks.md). Repair did not end in either storm.

On loopback, just before and after the first of these changes, a get of 4 KB cost 250 and 255 CPU-µs, and one of 512 KB 1,573 and 1,496. That is within the noise.
In the simulator, 2,000 seeds had no violation. In a unit test, a read with five members cut off takes under 0.75 s the first time, and under 0.4 s after that.

What we got wrong:

- **The limit ran away under overload,** to 5,000 reads at once, and the client collapsed. It took a call for lightly loaded if few were running when it *began*, which is true of the first in every batch. The load must now stay light until the call ends.
- **A read that busy members left unconfirmed did not count as refused,** so nothing held such reads back, and in `many` they were 54% of all. Backing off for those too made it 15%.
- **We thought that backing off would be enough for `many`.** It missed 33 to 69% of its reads, for as long as it ran, since writes came back after every rest. Holding them back by the reads' delay brought that to 6 to 12%.
  Two attempts at the rest did worse, in one run each, and were dropped: letting reads wait out the first 5 s missed 25%, and a mark on heads that had queued for 100 ms missed 26%.
- **Waiting 16 times as long whenever three sources were late** suited a slow line, but in `world` three narrow uplinks are common. One hedge now goes at once, and if it overtakes the rest, they are hedged too.
- **A stall went unnoticed if a few reads ended during it,** unconfirmed. Its backlog then passed for an overload, and up to 800 reads were refused in about half of the runs. A quarter of a second in which no call ends now marks one.
- The budget started full, by a slip, during the runs marked \*.
- This is not less code. With the timeouts of slow lines, the calling side grew by about a thousand lines.

## What was deleted

| what | last in |
|---|---|
| the gate (`client/gate.go`) | `d72abd3` |
| dozing; `piece/haul.go` and its window; the fetchers in `quorum/wait_times.go`, `quorum/pieces.go`, `repair/audit.go` and `hot/spread.go` | `3d72761` |
| holding calls back at the members' request (`quorum/strain.go`) | `61b6760` |
| resting a cohort, and holding writes by the delay of reads | `ec05af4` |
| `wire.Strain`; the fork at 20 ms (`rpc.Distance`) | `314c2e9` |

Dozing had saved [up to a tenth of a read's CPU](read-cost.md) on idle cores. [Repair](storms.md) uses the same fetcher.

## What the earlier mechanisms taught us

These were measured on earlier commits, mostly in single runs on a busy machine, at 50 ms and 50 Mbit/s unless they say otherwise. The entries that had them in full were `bursts.md`, `distant-tail.md` and the end of `cold-reads.md`, last in `66f0f59`.

### Cold readers

These figures are from before reads had [a first flight](cold-reads.md), when heads came first and bytes second.
The transport alone met the bounds of 200 ms for 64 KB and 368 for 1 MiB, and the real reader met neither.

| p50, p99, ms, with two liars and two dead of 20 | at first | with heads first, two sources, and pieces |
|---|---|---|
| 64 KB | 120, 250 | 118, 184 |
| 1 MiB | 381, 1,008 | 219, 344 |
| 64 KB, 0.5% loss | 121, 274 | 119, 213; later 191 at p99 |
| 1 MiB, 0.5% loss | 623, 1,442 | 291, 422 |
| 64 KB and 1 MiB, at 150 ms and 20 Mbit/s | | 340, 549; 1,425, 2,163 |

- A cold first round trip brings only a cookie, so choosing a member for the bytes beforehand gained nothing, and often chose a dead one. There is time to be let down once, but not twice.
- A corrupt mebibyte is found out only at its end, and a corrupt piece at once.
- **We expected small replies to be queueing behind large ones. Mostly they were being dropped.** Two pieces are half of a 50 ms queue. Spacing the asks to a member, with a packet of parity, took the lossy p99 of 1 MiB from 307 ms over its transfer to 195.
- Asking for all 16 pieces in one round trip is a trade-off, and narrow links pay. The median went from 203 ms to 156 behind 200 Mbit/s, but from 339 to 451 behind 50, and from 258 to 404 from uplinks of 20.
  Pacing all of a read's asks gave 328 behind 50 Mbit/s, and cost a fast reader 10 ms. Asks 20 ms apart in place of 12 helped the narrow uplinks, but we kept neither. At 150 ms, spacing by a fifth of the round trip gave 629 where 12 ms gave 892.
- Through a storm, p99 went from 242–266 ms to 162–182 for small blocks, and from 360–459 over their transfer to 188–328 for large ones. With every core busy all five runs missed, and one collapsed, because [readers who heard nothing dialled](load.md).
- Most of the slowest reads had waited for a member that was sending a mebibyte to repair or to an audit. With throttled uplinks, repair in parts took p99 from 216 and 361 ms to 161 and 213, and audits in pieces to 144 and 156. **We had thought audits too rare to matter.**
- With all of that, five runs through a storm gave 128 to 191 ms for small blocks and 114 to 182 over their transfer for large ones; a sixth, whose router stalled, gave 257 and 328. With 0.5% loss it was 170 and 168.
- A member's queue for pieces leaked, lost the first burst, and overflowed on purpose to probe the link. Mending that cut drops at 90% load from 62,481 to 626, and p99 from 682 ms to 177. A cohort that was short of bandwidth still missed, at 189 to 430.
- After ten seconds of starved processors, 30% of large reads were late. With every piece asked for at once it was 66%. We never told the causes apart.
- "Near" had been 10, 15, 20 and 30 ms in four places before it became one constant.

### Many reads at once

Twice, a read blamed the network for a queue that its own process had made.

- 60 reads of 1 MiB, 16 at a time, shared one downlink. After 148 s, 13 had come. Each took the queue for a fault of its sources and asked more of them. With a shared window and a shared time for a piece, all came in 15 s, where the link allows 11.
- In bursts of 600 such reads on loopback, 425 of 1,800 missed, since every read hedged until it had asked all seven. Letting four hedge at once left 22. To allow for the bytes outstanding would have made a staller cost 50 s, and transfers that share a link finish together, so their times come too late to go by.
  **We had expected that to be all.** But queued heads had also made the cohort look far, and so it was asked for pieces. Judging by the *least* round trip left no miss, and a peer's memory at 114 MiB in place of 347.
- A storm of large blocks collapsed in three runs of three. **Our first guess was memory, and our second was the caches.** Bounding memory took peers from 376 MiB to 174, and did little for the collapse: 32,000 reads in 25 s became 40,000.
  The replies were waiting at the members for the client's one window of datagrams. For a time a swamped client took them by stream, which raised the first burst from 5,500 reads to 9,600 or 13,900. [That has gone](cold-reads.md#what-was-deleted).
