# What grew with the network

**What ships.** A client remembers as many peers as it does routes, and [any peer can show it the way](routes.md). Peers back off from a slow steward, and come for their stamps spread out in time. Host names work for datagrams as numbers do.
Each of these mends something that only a run on many machines showed. [docs/scale.md](../docs/scale.md) has the latest results, and [another entry](earlier-scale.md) the earlier ones.

The figures are measured, one run each. Up to [the runs with the shipped timers](#the-runs-with-the-shipped-timers), they are from two sets of runs: the first before `77db251`, and the second after it. Both predate `753a175`, and have not been repeated since.

## The problem

A call was to cost about the same among 40,000 peers as among 4,000. In the first runs the median read took 3.2 times as long, a peer had 1.9 times the connections, and ten times the machines gave reads 52% of the throughput for each.
The first attempt at 40,000 did not get that far: it fell over while storing its blocks.

## Clients forgot too much

We first had each of 1,144 peers hear from each client as seldom as it would among 40,000. A call's processor time rose from 3.4 ms to 4.2, but the median read stayed at 1.66 and 1.71 ms. So we read the client with 65,536 cohorts in mind.

| at that size | what we changed |
|---|---|
| A client kept paths, keys and conduct for 4,096 peers, and a busy one went through those in about three seconds (calculated). It forgot cookies that were still good, and who was dead. | It remembers as many peers as routes. Memory is taken only as they are met. |
| A search began at any peer, and took three round trips. | It then began at a peer of the block's region, and took two. Regions have since given way to [a directory that every peer holds](routes.md). |
| A read drew one member at random for the bytes, and took two round trips if it had not met that one lately. | It then drew among those it had met. Now any member answers [the first flight](cold-reads.md) of a reader that shows a pass. |

So in the second runs a read of an unknown cohort took three round trips, and not five. We did not measure these changes one by one. A fourth gave clients more room for [signature tables](signatures.md), which are gone.

| other options | why not |
|---|---|
| Cookies last for minutes. | That lengthens the time in which a recorded request can be replayed. |
| Small writes go by datagram. | It would end most handshakes at 4 KB, but not at the real mix of sizes, and a server would have to put strangers' fragments together. We have [since built it](write-connection.md), to save round trips. |

## Peers crowded the stewards

A steward does not grow with the network, so anything that multiplies its work is dangerous. In the attempt that fell over, the lab had left a steward a fifth of a core.
What followed was our fault: where 2,000 heartbeats a second were due, that steward received 57,000 packets a second, and its machine held 24,000 connections.

| what multiplied the work | what we changed |
|---|---|
| A peer that lacked agreement asked again after 20 ms, 40 ms and so on, so any stall cost ten heartbeats from everybody. | It waits twice as long as the last heartbeat took, and longer if no quorum answered. |
| An unanswered datagram was repeated every second, for up to 22 s. | The pauses grow. |
| After one timeout a peer dialled the steward, and a handshake is the last thing that a slow steward needs. | A node that answered lately is not dialled while others still answer. No run has shown the gain. |
| A peer waited for its report of readiness to be in a block, and tried the next steward after 400 ms, so the ledger got it several times. | It does not wait, since heartbeats show whether the report arrived. With 100 peers, a steward's disk grew by 14.1 KB a second, and not 17.6. |
| Convictions grew with the network. | [There are at most ten a second.](churn.md#our-wrong-guesses) |

The second attempt also gave the stewards machines of their own, so it does not show that these changes would have saved the first.

## Peers stamped in step

A storm of 200 peers had its worst 10 s, a p99 of 328 ms, *before* anybody died. The slow seconds were on a grid of 20 s, which is how often a steward folded stamps.
All the peers of one fold came back within 200 ms, and each stored up to 8,192 stamps at full speed. They are now spread over half the time to the next fold. The same run then had 5.6 ms in that window, and 41 ms in its worst.

## Peers with names got no datagrams

In the first run of 4,000 peers, one machine had received four UDP packets. The lab announces host names, and the transport sent datagrams only to numbers, so every call went by TCP and nothing complained.
Giving the lab numbers would have hidden a fault that any volunteer with a name would have met. So the transport looks names up.

**Our first fix spoiled the run of 40,000.** It remembered 4,096 addresses, and a call that had waited for a lookup began again from the top, by when the answer could be forgotten.
Two of 140 client processes spun for minutes, and their calls were all of that run's misses. We caught no stack, so this cause is from reading the code. A call now keeps the answer that it waited for.

## What came of it

| | first runs | second runs |
|---|---|---|
| storm: machines; CPU an operation, ms; the lab's verdict | 99; 3.3; failed, for its leavers | 60; 2.4; passed |
| its p99: overall, damaged, worst 10 s, ms | 24, 28, 80 | 39, 54, 166 |
| 40,000 peers: reads missed | 90,141 | 1,085 |
| p50 and p99, ms (first: of the machines that did not spin) | 8.6, 152 | 6.6, 67 |
| against 4,000: p50; connections | 3.2; 1.9 | 2.4; 0.6 |
| efficiency of writes and reads (first: the storm's own, on 10 and 99 machines) | 73%, 52% | 60%, 52% |
| the median machine's writes and reads a second, in the larger of that pair | 892, 3,384 | 1,080, 4,301 |
| real faults: violations; reads missed; writes missed | none in three runs; 0; 7% to 9% | none; 952; 11% |

In the first runs, the last seat to be repaired came in at about 75 copies a second, and a peer among 40,000 spent about 400 bytes a second each way on upkeep. The forecast uses both figures.

Much else changed between the two sets of runs, so none of this measures one change. The same runs led to [holding votes on a busy block](racing-writers.md), to a stricter test of what is [hot](hot-blocks.md), and to [quicker leaving](leavers.md).

## Our wrong guesses

- **That the client's changes would mend efficiency.** The large network did get faster, but the small one gained as much or more.
- **That colder caches explained the rest.** Nearly a third of a machine's time was idle at full throughput of reads, while the one thread that tunnelled its packets was at 92% of a core. Those machines were short of packets, and not of processors.
  That is not the whole story, since on 60 machines reads were slower still with the tunnel at 75%.
- **That we could rehearse on smaller machines.** With two cores, a machine did a third as many writes for each core, and we did not find out why.

## What those runs left

In these runs latency still grew with size, and the throughput of each machine fell. Readers among 40,000 peers start with few routes, and no run was long enough to tell how much of the growth was that.
A route now costs one round trip at any size.

## Distant readers, before and after

[The method](earlier-scale.md#cold-readers-far-away-at-all-sizes) was the same for both commits.

| [distant.toml](../docs/scale/distant.toml) | b5562df | 82a2579 |
|---|---|---|
| up to 64 KB: p50, p99, ms | 106, **211** | 106, 193 |
| larger, less their time at 50 Mbit/s | 72, **455** | 23, **215** |
| all sizes, p99: before the faults; overall; of damaged blocks; of the worst 10 s | 414; 492; 713; 729 | 356; 332; 315; 377 |
| reads missed, of 45,000 | 0 | 0 |
| writes: p50, p99, ms; misses | 201, 1,065; 0.4% | 190, 1,442; 0.7% |
| copies lost; repaired in | 2,153; 130 s | 2,261; 148 s |
| the median peer's read traffic, MB/s | 1.3 | 1.2 |

Between the two, distant peers began to [serve repair 64 KB at a time](calling-load.md#cold-readers), and large reads lost a round trip. The deaths now hardly show in reads, and repair takes a little longer.

## The runs with the shipped timers

We asked: **is a routeless reader's p99 among 40,000 peers within 200 ms, at 50 ms and 68,000 calls a second, and within 1.5 times that among 4,000 on equally busy machines?**
One machine cannot tell. It holds about 1,000 peers, so each is met again and again, the directory is small, and the stewards idle. Only at full size is nearly every member a stranger to its reader, while 8,000 heartbeats a second and the evictions share the ledger.

**We spent 980 core-hours, and did not get the answer.** [Another entry](earlier-scale.md#the-first-runs-with-the-shipped-timers) has what we did get, and [a third](first-40000.md) the next attempt.

Preparing the run showed three faults in the lab's routeless readers, which had only ever met sixty peers.

- Each got a new pass, which at 60,000 reads a second is twelve times what a steward can give to strangers. Each machine now keeps 256.
- The lab first learned every route, one after another, so as to hide a block's members from its reader. That would have taken two hours.
- A reader's guides could be on its own machine, and so answer with no delay.

A rehearsal with 30 peers then failed, because leavers that were switched off after two minutes still had seats, and kept them for ten minutes more. They now run on to the end.
One with 1,000 peers on ten cores collapsed while the stewards shared those with the peers, and passed once they had three of their own.

### What the machines could carry

We had planned on 425 calls a second for each machine of 8 cores. These virtual machines wake a process slowly, and lost up to a quarter of their time to other tenants.

| routeless readers; 25 to 40 s of load | peers on a machine | its calls a second | busy | read p99, ms |
|---|---|---|---|---|
| 4,000 peers, with faults | 250 | 425 | over 90% | about half missed |
| the same | 250 | 85 | 51% | 238 |
| 2,000 peers on other machines, no faults | 200 | 68 | 28% | 156 |
| the same, with a timer slack of 1 ms | 200 | 68 | 32% | 156 |
| without that | 200 | 170 | 53% | 166 |
| the same | 200 | 340 | 79% | 2.9% missed |

A new client that hears nothing for 250 ms begins to dial, so a machine that falls behind adds handshakes to its work. We split the question in two: `full-*.toml` has routeless readers at a fifth of the load, and `peak-*.toml` the whole load from long-lived clients.
[`busiest-block.toml`](../docs/scale/busiest-block.toml) showed that one cohort cannot take the busiest key's reads and writes together, so the second keeps them apart.
An [earlier run](../docs/scale/one-block.toml) had taken as many writes, but of 256 bytes, with half of the reads and no delay ([before](../docs/scale/results/one-block-before.json) and [after](../docs/scale/results/one-block.json) votes were held).

### What we mended

| fault | how we knew | change |
|---|---|---|
| A read waited for ever for a copy that it had asked of an evicted member, whom guides still named. That answer is set aside, since no charter seats its sender. While three liars claimed something newer, the true revision was then never fetched. | Among 4,000 peers, 3 of 46,378 final reads ran out of time, which the checker counts as violations. The copies were on seven disks or more. | A request whose answer has been set aside is not counted on. |
| A peer chooses whom to ping before it has a seat, when it knows only the stewards. | A steward's packets doubled as soon as the peers had readers. | With over 1,024 founders, nobody pings a steward. It then got 1,280 packets a second, and not 2,030. |
| libp2p panics if it is closed in the midst of a direct dial, and the dial's timeout defeated our guard. | A rehearsal on starved cores crashed. | Only each address has a timeout. |
| The lab asked the machines one by one when to start, which would have outlasted its notice. | We calculated 16 s against 6. | It asks them all at once. |

### Three attempts at 40,000

| attempt | what happened |
|---|---|
| All peers start within 20 s. | One steward fell behind in the first seconds. Peers dialled it 205,000 times in two minutes, and it reached block 21 while the others passed 60. We stopped it as the seats were being given out. |
| Machines start 0.35 s apart, and the stewards get the quietest. | All enrolled, and the founding block took 11 s. Then 459,000 seats were fetched at once, and the stewards refused nearly everything. After three minutes, 15% of one machine's seats were ready. Pausing every peer, and waking them over 100 s, did not help. |
| Founders also fetch their seats in turn, 3 ms apart (`004ee65a3`). | 3,900 seats a second became ready, with hardly a refusal. At 60% that fell to none within a second, and had not resumed 80 s later. |

We then ran 20,000 with turns of 6 ms, and that network was founded twice without trouble. Those are the turns that ship.

### The lab slowed its stewards

In the routeless run of 20,000, the stewards took 17,000 peers for silent within 40 s of unseating the dead, and had not recovered five minutes later. Yet their machines were under half busy.
Dumps of their stacks showed **one** goroutine that waited for a heartbeat's mark to be synced.

A steward puts such a reply off, through `rpc.SoonHandler`. The scheduler relies on that, and serves a backlog of over 256 heartbeats on its one goroutine. But the lab wrapped the steward in a plain `rpc.Handler`.
So once a backlog had formed, each peer that had written anything cost the whole queue a sync, of which there are a hundred a second.

| `BenchmarkHeartbeats` with 3,000 peers on three busy cores, and the steward paused for 1 s | leases | heartbeats lost |
|---|---|---|
| the steward as it ships | 20,177 | 0 |
| wrapped in `rpc.HandlerFunc`, as in the lab | 2,971 | 15,246 |

That fits both runs of 20,000, and the last two attempts at 40,000, though their stacks did not show it. It does not explain the first attempt, in which no peer had a seat yet. The runs of 4,000 had the same fault, and did not set it off.
The lab now passes such replies through, but we found the fault only when the machines had been given back. So we do not know whether founders need their turns at all.

### Our wrong guesses, this time

- **That retries were swamping the stewards, after a checkpoint had stalled them.** The retries were real, but they followed. We mended the symptom while 204 machines waited, when a steward that served nothing with idle cores should have sent us to its stacks.
- **That a benchmark of 100,000 heartbeats vouched for the lab's stewards.** It did not go through the lab. Pausing the stewards for a second among 4,000 peers would most likely have shown the fault, for a hundredth of the cost.

### What is open

- The question itself. Before the next attempt, pause the stewards in a run of 4,000 under writes, and see that they recover.
- A steward that new peers have never heard gets dialled by all of them, and may never catch up.
- At peak load among 20,000, clients had too many calls in progress before the stewards failed. We suspect the busiest blocks, but did not look.
- Among 20,000, the worst 10 s came while the first liars were being evicted, ten a second. Every peer then copies each change of the directory, which may be the cost.
- Some peers' requests for stamps were refused as busy or timed out, minutes before the mass repair.
- A read of a named revision pursues liars' claims of other revisions, which cannot matter to it. With three liars such reads took 1.5 to 2.8 s.
- A guide decodes a page of the directory for each cell that it looks up. That was 9% of the peers' processor time on an overloaded machine.
