# What grew with the network

**What ships.** A client remembers as many peers as it does routes, and [any peer can show it the way](routes.md). Peers back off from a slow steward, and come for their stamps spread out in time. Host names work for datagrams as numbers do.
Each of these mends something that only a run on many machines showed. [docs/scale.md](../docs/scale.md) has the results.

The figures are measured, one run each, in two sets of runs: the first before `77db251`, and the second after it. Both predate `753a175`, and have not been repeated since.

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

## What is left

In these runs latency still grew with size, and the throughput of each machine fell. Readers among 40,000 peers start with few routes, and no run was long enough to tell how much of the growth was that.
A route now costs one round trip at any size, but that has not been run on many machines.
