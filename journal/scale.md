# What many machines exposed

The results are in [docs/scale.md](../docs/scale.md). This is what broke on the way, in two visits to many machines. Figures are measured, one run each.
The first visit's results are in that document as of commit 77db251.

## The first visit

### Peers with names got no datagrams

The first run of 4,000 peers had received four UDP packets on a machine. The lab announces host names, and the transport sent datagrams only to numeric
addresses, so every call went by TCP and nothing complained. Any volunteer with a name would have had the same. Giving the lab numbers would have hidden it, so the transport now looks names up.

**The first fix was wrong, and spoiled the run of 40,000.** It remembered 4,096 addresses, each a name *and port*, and a call that had waited for a lookup began again from the top.
With more addresses than that in use, the answer can be forgotten before the call returns for it, and the call looks it up again with no regard for its deadline.
Two of 140 client processes spun for minutes, and their calls were all of the run's misses. We saw one at seven cores, but caught no stack, so this cause is from reading the code.
A call now keeps the entry that it waited for, and entries are by host.

### The busiest block

With Zipf keys, the top block of the storm gets 450 writes a second. A proposal that is overtaken on the way is refused and sent again; the retries lengthen
the queues, which reorders more. Its cohort's members ran at 1.4 to 1.8 cores, and 117,459 writes ended with "other writers kept getting ahead". At a tenth of the size none did.

| option | verdict |
|---|---|
| Back off for longer | Thousands of waiting writers still retry faster than the cohort can answer. Not built. |
| Let members vote below a proven revision, as in ABD | Changes what conditional writes and handovers rest on. Not built. |
| Queue proposals, and judge them in order | Written, and thrown away for the next, which needs no queue. |
| **Hold votes back** | Votes that have not left may already be in any order. Holding them widens that window and changes no rule. |

The hold grows by a quarter with each refusal and shrinks by a hundredth with each vote, so other blocks never wait. One block, with 560 writes and 2,000 reads a second from 99 machines:

| | write p50 | p99 | misses | read p99 | CPU an operation |
|---|---|---|---|---|---|
| votes in any order while the disk syncs | 6.6 ms | 2,228 ms | 7 | 11 ms | 6.0 ms |
| held as well | 45 ms | 156 ms | 0 | 6 ms | 3.4 ms |

In the second storm, which had both, 3 writes ended that way. The cost: anyone who replays an old proposal can slow that block's writes by up to 200 ms, within their budget of checks.

### Stewards under a crowd

The first attempt at 40,000 founded the network in 26 s, and fell over while storing its blocks. Each steward shared a saturated machine with 250 peers, and one that we looked at had a fifth of a core.
That was the lab's fault. What followed was ours: where 2,000 heartbeats a second were due, a steward received 57,000 packets a second and its machine held 24,000 connections.

| amplifier | change |
|---|---|
| A peer that lacked agreement asked again after 20 ms, 40 ms and so on, so any stall cost ten heartbeats from everybody. | It waits twice as long as the last beat took, and a quarter of a heartbeat at least if no quorum answered. |
| An unanswered datagram was repeated every second, for up to 22 s. | The gaps grow with the call's timeout. |
| All the peers in one fold of stamps were told to come back at the same instant. | They come a millisecond apart. |
| After one timeout a peer falls back to TCP, and a handshake is the last thing that a slow steward needs. | Not changed [then](#stewards-again). |

The second attempt also gave the stewards machines of their own, so it does not show that these changes would have saved the first. A node now accepts no more connections
than three quarters of its descriptors. That mattered: a steward's machine reached 15,400, with a limit of 20,000. We think that accusations opened them, since those are too long for a datagram.

### Caches that cost more than they saved

Caches for hot blocks had been tuned on one block with a crowd. Under ordinary Zipf load with large blocks they were a disaster: peers moved ten times the bytes that readers wanted.

| | read traffic of a peer | reads missed |
|---|---|---|
| before caches and pieces | 1.4 MB/s | 0 |
| with them | 7.1 | 957 |
| no caches for a block with few readers for each revision | 7.0 | 297 |
| a member must also send one revision six times while over the threshold | 3.0 | 2 |
| no caches, but pieces | 1.0 | 0 |

Our first guess was rewrites, since every cache fetches every revision. It barely moved the traffic. The larger cause was chance: two reads of 1 MiB within a second made a block hot, and bought sixteen copies of it.
The `crowd` scenario fares as before (p50 160 ms, p99 4.1 s). But p99 for large blocks is still 1.6 s over their transfer, against 0.36 s with no caches, so the threshold is still too low, or the caches stay too long.

### Leavers

A peer that asked to leave kept its seat in any incomplete cohort until the gap was written off, which is a week in the public timing. The ledger now lets it go.
We took that for the whole reason why leavers overran the lab's three minutes, and it was not: about half still do in a storm. With these timings a leaver may have to wait for a handover to
time out, for the last newcomer to settle, for its copies' grace and for a sweep, which can add up to over four minutes. We have not traced one, and have left the limit alone. (Traced [since](churn.md).)

The last seat to be repaired in the second storm came in at about 75 copies a second, and a peer among 40,000 spent about 400 bytes a second each way on upkeep. The forecast uses both.

## The second visit

It began with four misses: at 40,000 peers read p50 was 3.2 times that at 4,000 and connections 1.9 times, and over ten times the machines, reads scaled at 52% and writes at 73%. None had been profiled.

### What a client forgot

We first gave 1,144 peers the 140 sets of connections that 40,000 had, so that each peer heard from each client as seldom. Against 16 sets, CPU for an operation rose from 3.4 to 4.2 ms,
and a quarter of the clients' went on writers' handshakes. But read p50 did not move: 1.66 and 1.71 ms. So seldom meeting a peer was not the cause by itself. The rest came from reading the client with 65,536 cohorts in mind.

| at that size | change |
|---|---|
| Paths, derived keys and peers' conduct were each kept for 4,096 peers. A busy client went through those in about three seconds (calculated), and forgot cookies that were still good, and who was dead. | A client remembers as many peers as routes. Memory is taken only as they are met. |
| A search began at any peer, and took three round trips. | It begins at a peer of the block's region, known from an earlier route, and takes two. |
| A read drew one member at random, and if that one was cold, took two round trips. | It draws among the warm ones. The member that showed the way is one. |
| Tables for signatures had room for 256 keys. | 4,096, for a client that checks that many 16 times each. That is 96 MiB at worst. A peer keeps its 256. |

So a read of an unknown cohort takes three round trips, not five. These were not measured one by one, but for the tables. Five signatures by random keys, median of three, µs:

| room for | among 200 keys | among 2,000 |
|---|---|---|
| 256 | 101 | 163 |
| 4,096 | 27 | 30 |

We had expected 200 keys to fit in 256. But the cache has two generations, and holds only half of its limit for sure.

| other options | verdict |
|---|---|
| The peers of a region keep its routes, not just hints | One hop fewer still, for 300 KB more in each refresh of each peer (calculated). Not built. |
| Cookies that last minutes | It lengthens the time in which a recorded request can be replayed. Drawing among the warm gets most of the gain. Not built. |
| Small writes by datagram | It would end most handshakes and connections here, but not at the real mix of sizes, and a server would have to put strangers' fragments together. Not built. |

Two mistakes came with the change. Guides were at first kept for good, which in a small network would have filled the table with peers long gone; a guide is now forgotten as it is used.
And a read that found every warm member shunned went the cold way, so that one busy spell made all reads dearer for 30 s. That was [found under overload](overload.md).

### The tunnel

On 35 machines we profiled a whole machine at full throughput. Nearly a third of its time was idle during reads, and a quarter during writes. The tunnel that carries its packets is one thread, and
that was at 92% and 84% of a core. So those machines were **short of packets, not of processor**. A small network should do better for that, since calls to one peer share packets more often, and more of its traffic stays on the machine.
Our guess had been colder caches; checking signatures was 3% of that profile of reads, with the larger tables.
It is not the whole story: on 60 machines, reads were slower still with the tunnel at 75%.

We tried to rehearse on cheaper machines, and learnt nothing from it. With 2 cores a machine did a third as many writes for each core, and with 6 a storm that passes on the same number of cores in machines of 8
had a p99 of 446 ms, though with other code too. We did not find out why, and kept to 8.

### Stamps in step

A storm of 200 peers had its worst 10 s, a p99 of 328 ms, *before* anybody died. The slow seconds were 15 to 17, 55 to 56 and 74 to 75: on a grid of 20 s, which is how often a steward folds stamps.
All the peers of a fold came back within 200 ms, and each stored up to 8,192 stamps flat out. They are now spread over half the time to the next fold.
The same run then had 5.6 ms in that window and 41 ms in its worst, with other changes too. Pacing the work would have done as well, but stamps must not fall behind writes.

### Stewards again

Convictions had been [sped up](churn.md#convictions) to one peer in 400 a second, and never tried at size. With 10,000 peers that is 25 a second, or 2,000 members a second who fetch a seat and report on it.
Stewards with two cores fell behind: 2,656 cohorts were unready after 25 s, and 224 writes missed with nobody dead. At 40,000 it would have been four times as fast, and a steward does not grow with the network.

| amplifier | change |
|---|---|
| Convictions grew with the network. | At most ten a second. 4,000 liars now take seven minutes (calculated). |
| A peer waited for its report of readiness to be in a block, and asked the next steward after 400 ms. A block takes longer, so the ledger got it several times. | It does not wait; heartbeats show whether the report arrived. With 100 peers, a steward's disk grew by 14.1 KB a second, not 17.6. |
| After one timeout a peer dialled the steward, and after a steward's restart every peer did. | A node that answered within two minutes is not dialled while others still answer. A path given up over 10 s ago is tried again first. From reading; no run has shown the gain. |

### Leavers again

At 77db251 all six leavers of a storm of 200 peers finished in the lab's three minutes. An hour later three did not. Cohorts had been given turns to replace their dead, the last came after 180 s,
and a leaver's seat moves only in a cohort that has no dead. Such a cohort now needs no turn.

That does not explain the leaver who had gone before the deaths. On one busy machine, with nobody dead, one with 21,000 copies took about 160 s, of which 60 are the grace. Release goes through one cohort after another,
a page at a time, and each page waits for the members' share for repair. We take that for the cause. Taking the cohorts in turns should cure it, and is not built: the public grace is a day, so only the lab is in a hurry.
In the storm of 2,000 peers all six finished in time.

### What came of it

| | first visit | second |
|---|---|---|
| storm: machines; CPU an operation, ms; the lab's verdict | 99; 3.3; failed, for its leavers | 60; 2.4; passed |
| its p99: overall, damaged, worst 10 s, ms | 24, 28, 80 | 39, 54, 166 |
| 40,000 peers: reads missed | 90,141 | 1,085 |
| p50 and p99, ms (first: of the machines that did not spin) | 8.6, 152 | 6.6, 67 |
| against 4,000: p50; connections | 3.2; 1.9 | 2.4; 0.6 |
| efficiency of writes and reads (first: the storm's own, on 10 and 99 machines) | 73%, 52% | 60%, 52% |
| the median machine's writes and reads a second, in the larger of that pair | 892, 3,384 | 1,080, 4,301 |
| real faults: violations; reads missed; writes missed | none in three runs; 0; 7% to 9% | none; 952; 11% |

One more run of real faults, at ddbed39, reached its end, but we lost its verdict before reading it. Another was stopped within its first half minute, for its cost.

Much else changed between the visits, so none of this is the measure of one change. We had hoped that the client's changes would mend efficiency. The large network did get faster, but the small one gained as much or more.

### Not solved

- **Latency still grows with size**, and throughput for each machine still falls. Readers at 40,000 start with few routes; a run long enough to warm them would tell how much is that.
- **One machine's client refused calls** for some seconds in the storm, and one in the widest run. A stall of the machine would look the same. We have no trace of either.
- **A steward writes much**: 766 KB a second while ten peers a second are evicted. It is [mostly CometBFT's log of messages](ledger.md#what-fills-the-disk).
- **A client now refuses reads through a short outage**, where it used to make them wait. That is the price of [refusing at once](overload.md) under overload. (The gate has since learnt to [tell the two apart](overload.md#a-stall-is-not-an-overload).)
