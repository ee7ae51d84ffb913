# Repair in a storm: how fast, and who gives way?

**What ships.** A handover moves proofs, and the bytes follow through [the readers' fetcher](../internal/protocol/common/gather), 64 KB at a time: a batch of small blocks, or a piece of a large one.
The peer that fetches keeps one congestion window for all of it, which goes by delay as LEDBAT's does, and takes between a twentieth and a half of a processor. That is [the pacer](../internal/flow/pacer.go).
The peer that serves has no pacer. Repair is the lowest class of its fair queue and of its shaper, where it falls back to an eighth of the line while a queue stands.

A member that is far behind takes over its seat at that pace, from a random moment, so long as t others can open the term without it. If they cannot, only as many as the cohort lacks **hurry**, which is to work at full speed.
While writers go on waiting, one more hurries each second. That rule is [`cohort/handover_pace.go`](../internal/protocol/peer/cohort/handover_pace.go), and a mistake in it costs only time.

## The problem

A **storm** is the repair that follows when a tenth of the peers die at once. It must end soon, and three parties must not feel it: readers, writers, and whoever shares a volunteer's line.

At `75ff442` repair had a fetcher of its own, a link that queued and retried its requests, and a pacer with two directions, a list of waiters and a count of bytes. None of that measured a line.
It kept six requests in flight, whatever the line could carry. On `home` and `world` it did not end within the run.

## Sharing a line

The household test has a peer on a line of 20 Mbit/s with a second's queue, 50 ms from six others. First it fetches 100 MB from them, and then they are wiped and all fetch from it.
Pings may be 50 ms slower at p95, and a TCP upload must keep half of the line. These are measured on real packets, one run each, on a busy machine whose TCP is BBR. The blocks have 1 MiB.

| | repair alone, Mbit/s | pings slower by, ms | an upload beside it, Mbit/s |
|---|---|---|---|
| fetching | 19.0 | 40 | 18.4 |
| fetching, with a round trip of 2 ms | 19.3 | 38 | 18.5 |
| serving | 20.0 | 47 | 13.5 |
| serving, with a round trip of 2 ms | 20.0 | 46 | 12.0 |
| fetching, at `e445288`, beside the other jobs of CI | 18.2 | **50, just over the limit** | 18.4 |
| serving, in that run | 18.7 | 40 | 13.3 |
| serving, before the shaper had a ceiling | | 45 | 4.2 |

So the aim for pings is met with no slack, and one run missed it. The test measures speed, so it is run by hand and not in CI: `sudo unshare --net go test ./e2e/household -run FitToUse -household`.

A window at the receiver is enough for its own downlink, but not for a source's uplink: six receivers that each keep one part in flight fill it. Hence the ceiling in the shaper.
A part of 64 KB takes 28 ms on such a line, which leaves little of the 50. So the target is 7 ms, the window may be a fraction, and requests are spread evenly over a round trip.

| a model of that line, with a target of 10 ms, simulated | share of it used | p95 of the queue, ms |
|---|---|---|
| steps of a quarter of a part for each reply | 0.72 | 87 |
| a twelfth | 0.95 | 48 |
| **a twentieth** | 0.96 | 44 |

## Sharing it with live traffic

Plain LEDBAT starved. On `world` the window stayed at one part, and members with 25 Mbit/s repaired at 100 to 400 KB a second (measured, 30 peers). A trace of every part showed three causes, and each has a rule.

- **Bursts of live traffic make delay without filling the line.** So the target is never less than the jitter, and the window's steps grow with the target.
- **One source with a full uplink shrank the window for all.** A part that others have overtaken waited at its source, so it does not move the window. One that is overdue holds up only its own holder.
- **Most seats in those runs were done before the window had opened.** It now has a slow start.

| measured, seed 1, one run each | peers | repair had ended, s after the storm | read p50 and p99, ms | p99 of damaged blocks |
|---|---|---|---|---|
| `home`, `75ff442` | 30 | not in 130 | 447; 3,506 | 4,522 |
| `home`, `746e78e` | 27 | 117 | 447; 5,833 | 2,621 |
| `world`, `746e78e` | 27 | not in 131; a member with 8 Mbit/s was behind | 414; 3,539 | 1,802 |

Each run had four cores and kept over three busy, and reads and writes changed between those commits too. So they do not show what repair costs a reader; the worst window of both later runs fell during repair.
In both, the load had stopped before the last copies were made. Under that load a member of `home` repaired at 200 to 750 KB a second in an earlier run, because its sources' uplinks kept it waiting.

**`world` asks for more than its slow lines can carry** (calculated). With 60 peers, the busiest block takes 0.99 MB a second of writes, and a member's other seats 0.60. A line of 8 Mbit/s carries 0.93.
So a slow member of that cohort is 67 MB behind when the load ends, which takes 73 s, and the scenario allows 30. With 30 peers it is 22 MB behind, before any share of the storm.

## Sharing a processor

| option | |
|---|---|
| A fixed number of copies a second | It is right for one machine and one size of block. |
| A share of time that falls with the number of live requests | A backlog that cleared in 10 s when idle took 120 s under a light load. |
| The fair queue alone | That is enough for what a peer serves. But its own checking and storing pass through no queue, and Go's scheduler has no priorities. |
| **A share that halves while a tenth of live requests wait 2 ms for a processor** | The kernel's stamp on a packet shows other programs' load too. |

No step is charged over 40 ms. When all waiting counted, one slow sync bought ten seconds of rest, and a storm's repair took 147 s in place of 33.

| measured over loopback on four cores: 12 peers, of which 2 die | copies | back after, s, of which 8 are waiting for the dead | read p99 before and after the deaths, ms |
|---|---|---|---|
| 2 reads a second | 11,269 | 11.4 | |
| 300 reads and 38 writes a second, `75ff442` | 11,407 | 12.2 | 5.3; 12.8 |
| the same, with a window's parts all started at once (`746e78e`) | 11,422 | 12.4 | 3.2; 22.8 |
| the same, with parts spread out by the work that they cause; two runs | 12,038 and 11,337 | 12.3 and 12.9 | 3.6; 16.6 and 4.7; 13.4 |

So a light load now costs repair about a second. The built-in `storm` with 30 peers saturated those four cores, and still had 44,205 copies back in 52 s (`746e78e`, one run). We have not run it at its full size of 250,000.

**Repair's queues are bounded.** What is wanted stays in the store. In memory there is one page of at most 512 revisions, at most 32 parts in flight and one more for each holder, and 16 revisions that others are fetching in pieces.
A server runs two requests of repair at once for its neighbours and two for strangers, and its fair queue refuses those that it has no room for.

## What went

Small blocks used to travel with their proofs, which spared their sources a survey. But 24 of them made a burst of 240 KB, a stand-in must take proofs alone, and it was a second way for bytes to arrive.
The pacer also held a peer's *downloads* to `--max-bandwidth`, which is a limit on what it sends. `75ff442` has both, and the old fetcher.

## Handovers

The figures from here on were measured over loopback, at the commits named. Unless a table says otherwise, they are from one run on a quiet machine of 32 cores with 100 peers. Cuts in processor time landed between most pairs of commits too, so no gain belongs to one change alone.

We had left handovers unpaced because writes wait for them. But a newcomer must check every proof of its seat before it is ready, and when a tenth of the peers die, every newcomer does so in the same second. Read p99 was over two seconds.

### Pacing the handover

Writes are not in fact waiting for most newcomers. The six members who stay have almost nothing to merge, and five of them can open the term.

| 3,520 reads and 480 writes a second, 158,000 copies lost | flat out (`e0df6fb`) | paced (`6b2d844`) |
|---|---|---|
| p99 before the kill | 137 ms | 36 ms |
| p99 after it | 2,064 ms | 36 ms |
| p99 of damaged blocks | 2,523 ms | 53 ms |
| p99 of the worst 10 s | 2,785 ms | 96 ms |
| writes missed | 1.4% | 0.14% |
| redundancy back after | 21 s | 51 s |

The calm improved too, because liars are evicted during it, and each eviction is a dozen handovers. The price is the last row.

Pacing charges for work after it is done, so every newcomer's first step still ran in the same instant. Of one run's 2,270 slow reads, 1,640 fell in five quarters of a second, when the new charters came.
So a newcomer first rests for a random time, and checks 24 proofs at a step in place of 64.

| `storm.toml`, three runs | before (`d7e5549`) | after (`49a004c`, and `993cef3` twice) |
|---|---|---|
| calm p99, ms | 21.5, 10.9, 12.3 | 6.1, 8.4, 7.6 |
| worst 10 s | 49.7, 27.4, 39.4 | 15.9, 15.5, 17.7 |
| redundancy back, s | 73 (97) | 77, 80, 71 |

### Who is behind?

With 52,500 blocks a peer, the worst 10 s still had a p99 of 75 ms, against a bound of 25. We sorted every sample of a profile by job and by the half second.
A newcomer takes 10 to 20 s over a seat. If another member went meanwhile, the next charter listed the newcomer as one who stays, and it checked the rest of the seat at full speed. We had been reading from the charter something that the charter does not know.

| option | why, or why not |
|---|---|
| A member sets a flag until it has once been ready. | That misses a member that was away for a week, and must be carried from term to term. |
| Poll the new members until t say that the term is open. | That also sees liars who stall, but it starts every needed hurry late. |
| **Each old member says how many revisions it has.** | It needs no state and no new call. A false count can only make members hurry, or leave a cohort waiting as the liar's silence could. |

The same profile showed two kinds of waste, which are gone.

- **Reconcile raced the handover.** Every neighbour that compared itself with a half-filled newcomer walked the whole difference. A seat that is being filled is now left alone.
- **Former holders asked about their whole seat at every sweep** of the grace period, which is 288 times in a public network. Once the members have everything, they now wait for the period's end.

With these, small blocks that came with their proofs, and [the ledger's queue](churn.md) (`b650793`), p99 after the deaths was 8.1, 6.3 and 7.1 ms, at 7,140 calls a second with 163,000 copies lost.

### How many hurry?

The worst 10 s still missed the tighter bound in two storms of three. We had each slow read note where its time went, and a third of them spent most of it *sending* their queries. The client was waiting for a processor.
For two seconds, some two dozen hurried handovers took five cores. The usual hurried cohort lacked one member, and three were hurrying.

| who hurries | why, or why not |
|---|---|
| All who are behind | It is three times the work, and still nobody hurries if the fifth able member is a liar who will not vote. |
| Nobody: a newcomer takes over each block when it is written | There is no burst, but it changes what "ready" means, on which safety rests. Not built. |
| All, on threads of low priority | Half of the work is under the store's lock, where reads would wait for a starved thread. Not built. |
| **As many as the cohort lacks, and the rest by turns while writers wait** | Chosen. The second half covers members who were counted on, but are dead or lying. |

A member needs no new message to see that writers wait: their proposals reach it, and no proof follows. Anyone can fake that, and so hasten work that had to be done anyway.

| three alternating runs | p99 in the worst 2 s after the deaths, ms |
|---|---|
| before (`5ec022f`) | 19 (on a contended host), 25, 24 |
| after | 15, 10, 9 |
| at the built-in storm's 10,880 calls a second: before (`704ab64`) | 676 (contended), 537, 249 |
| after (`e0d44c9`, which has other work on reads and on waiting writes too) | 60, 56, 54 |

Part of what remains is the lab's own. Its one process stands in for 2,048 readers, and stops to collect garbage for 20 to 80 ms every 14 s. We left that in, since every earlier figure has it too.

## Bugs that storms found

- **The baseline's p99 was 5,046 ms before any fault,** which is the timeout of one call. A read that preferred a better source forgot to set a timer for the other, so if the better one withheld the bytes, nothing woke the read.
- **Repair stood still for 68 s** after a peer's clock was set back by 90 s, because the pacer's debt moved into the future with it. Pacing uses the monotonic clock.
- **One seat starved for as long as the load lasted,** with about 1,780 copies missing for four minutes. A busy peer always wants a few copies in some other seat, and each new sweep outranked the running one. Every third round now goes to the sweep that has waited longest.

What happens past saturation, and under a flood of bad proofs, is in [overload](load.md) and [floods](strangers.md).

## Our wrong guesses

- **That an overdue part need not count at all.** When a slow member's own line was the cause, 29 piled up behind each other. Only one is excused for each holder.
- **That readers were waiting for the dead.** Counting slow reads by the quarter second put just one at the moment of the deaths.
- **That a peer needed more than two threads.** With six, the worst two seconds had a p99 of 63, 38 and 93 ms, against 45, 11 and 20. Those who hurried only took more at once.
- **That shorter time slices would help.** With slices of 0.3 ms, p99 was 7.3, 6.4 and 6.1 ms, against 8.1, 6.3 and 7.1. That is within the noise, so we wrote no code for it.
- **That letting only the needed members hurry was too risky among liars.** We turned it down once for that reason, before we saw that the others can join in later.
