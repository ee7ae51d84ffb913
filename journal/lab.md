# A lab that cannot flatter

**What ships.** `lanternlab` runs the shipped peers and stewards as real processes, makes each call when it is due whether or not earlier ones have returned, and records everything for [an independent checker](checker.md).
A fault counts only if its victim says that it fired, and repair counts as done only when every seat has shown every revision. Bad links act on calls by default, and on real packets when a scenario has a `wan`. [docs/lab.md](../docs/lab.md) is the manual.

The figures are measured, in single runs on a busy machine, before [the baseline](baseline.md). The options that we turned down were reasoned about, and not built.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

We had to measure a network under faults, on one machine or on fifty. Most easy ways to do that make it look better than it is.

## Where does a bad link go?

| option | why, or why not |
|---|---|
| The handler sleeps. | Queries are answered by the goroutine that reads them, so 50 ms of delay would also be a limit of 20 queries a second. |
| **The caller applies the delay or the cut, for both directions.** | It needs no root, so every test can use it. Handshakes and the stewards' consensus are not touched. |
| **Network namespaces, with a delay line between them.** | It is faithful, but needs root. We added it later, and latency is now judged only on [such networks](../docs/lab.md#three-networks). |

Starting with calls alone had a price. It hid [a slow recovery from partitions](partitions.md), and let us tune the system for loopback.

## When is repair done?

The peers' own backlog costs nothing to read. But it is zero just after a loss, when nobody has been seated yet, and for any peer that does not know what it lacks.

So the lab asks each seat for each revision by name. During the load it asks only newcomers, since asking the survivors too would be seven times the traffic. It asks everyone at the end, and a survivor that is found short starts the clock again.

At first this census made repair look slower than it was. It asked 16 questions at a time, and on a saturated machine had 199,000 copies unseen when the peers' backlog was 68,000. Its window now grows to 256.

## Smaller choices

- **The runner reaches a node by a pair of pipes.** A file and a signal would carry orders but no answers, and a socket needs a port. A pipe works for the parent alone, and ends the node if the parent dies.
- **Many machines have no leader.** Keys, ports, calls and victims all follow from the seed.
- **Histories are sampled by block,** since the checker needs each block's whole history. Ten minutes at 68,000 calls a second would be 2.7 GB (calculated). The busiest block takes about 7% of all calls, so the lab weighs the 4,096 busiest one by one to choose its sample.
- **A miss is 1e9 ms in JSON.** In most scripts `null` compares as zero, and a string breaks arithmetic. A huge number fails every bound.

## What the first runs found

- **Bad proofs that came as publishes were never reported.** The member's refusal kept the text of the verifier's error but lost its type, so the code that blames a sender saw no forgery.
- **Liars that lied only about the newest revision kept their seats.** Nineteen peers reported one forger, and the stewards acquitted it each time, because their audit only fetched bytes. [The audit](eviction.md) has been redesigned since.
- **Repair could starve one seat, or stop when a clock was set back.** Both are in [storms](storms.md#bugs-that-storms-found).

## Our wrong guess

We took the built-in storm's load for half of what the machine carries. At 2.25 ms a call it was 24 of 32 cores, and the machine had other work.
That first storm had 100 peers, 384,000 blocks, and 9,600 reads and 1,280 writes a second. No promise was broken, and all 1,076,076 saved revisions were read back, but every aim for speed was missed.

| | |
|---|---|
| copies lost, and time to repair | 331,095 in 676 s; all but 11% had been seen after 100 s |
| read p50 and p99 in the calm | 158 ms and 5.1 s |
| reads missed | 13%, nearly all shed by the lab at 50,000 calls in progress |
| writes missed | 18%; of those not shed, most were outbid again and again |
| CPU | 2.25 ms an operation, a third of it in the clients |

We left the load as it was, since lowering it would have hidden the cost. A run passes or fails on promises, and not on speed.

The lab can itself be late. On two cores shared with the nodes, it started calls 0.5 ms late at the median and 5 to 10 ms at p99. So read `lateness` before believing a small p99.
