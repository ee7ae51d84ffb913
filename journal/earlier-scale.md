# Earlier runs on many machines

[The manual](../docs/scale.md) has the present figures. [The last section](#the-first-runs-with-the-shipped-timers) is of later runs than the rest.

What Lanternpost did on up to 139 machines, misses included. Figures are measured unless they say otherwise, and **each is one run**, of commit b5562df
or, for the [real faults](#real-faults), of 1ae0b42, which differs only in the gateway. Only the cold readers were run again on a later commit, 82a2579. Those runs have not been repeated since the bugs of [the journal](README.md#bugs) were fixed. The scenarios are in [`scale/`](../docs/scale), and the lab's full results in [`scale/results/`](../docs/scale/results).
[lab.md](../docs/lab.md#many-machines) says how to run them, and [the journal](scale.md) what they exposed.

| target | result | |
|---|---|---|
| Storm: read p99 ≤ 200 ms overall, for damaged blocks, in the worst 10 s | 39, 54 and 166 ms | met |
| Storm: nothing lost, repaired within an hour | 6.0 million copies in 259 s | met, with 256-byte blocks |
| Cold readers at 50 ms and 50 Mbit/s, all sizes: p99 ≤ 200 ms | 193 ms up to 64 KB; 215 ms plus transfer above | met up to 64 KB; **missed** above, by 15 ms |
| 40,000 peers, and the loss of 200 | p99 67, 48 and 180 ms; nothing lost, repaired in 62 s | met, with ten blocks a peer |
| From 4,000 to 40,000, within 1.5 times: memory, connections, upkeep | 1.0, 0.6 and 0.6 times | met |
| The same: read latency | p50 2.4 times, p99 7 times | **missed** |
| A steward within 4 cores and 4 GiB | 1.7 cores, 1.6 GiB | met |
| A first read downloads ≤ 100 KB of membership | 12.5 KB at most among 40,000 peers, proof included | met |
| Throughput at ≥ 80% efficiency over ten times the machines | writes 60%, reads 52% | **missed** |
| Real faults: nothing lost, no wrong answer | no violation; 30,261 revisions read back | met |

The checker found no violation in any of these runs, and every fault fired.

## The machines

Virtual machines with 8 cores and 32 GiB, and packets of 1,500 bytes. Each machine's packets all pass through a tunnel that is **one thread** on those same cores, so it can run out of packets while it has cores to spare.
"Busy" is the share of all cores in use during the load, the tunnel and the host's monitoring included. "Tunnel" is the share of its one core. Machines differ in speed by up to a factor of two.
An fsync takes under a millisecond, which flatters writes. A killed peer's machine still answers that its port is closed, so clients learn of a death sooner than they would of a machine that has gone silent.

All of a machine's clients share one set of connections and caches, except for cold readers. Keys are Zipf 0.99. Except for throughput and real faults, 5% of the peers lie and 5% withhold.
On the large runs the checker has the whole history of a sample of blocks; every other answer is verified, and every saved revision read back, on its own machine.

Heartbeats are 20 s apart, as in the public timing of that day; they are now 5 s apart. Other waits are cut so that a run takes minutes: a silent peer is unseated after 45 s, not 10 minutes.
So **add nine minutes to every repair time**. Stamps, reconciling and audits are six to ten times as frequent, which overstates upkeep.

## The storm

2,000 peers hold 8 million blocks of 256 bytes, under 60,000 reads and 8,000 writes a second and 5% rotation an hour. At 30 s, 200 peers die, which leaves
4.2 million blocks short of a copy (calculated), and 12 others flood their neighbours with bad proofs. The 200 liars are evicted as they are caught, so a fifth of all seats move.

![reads through the storm](../docs/scale/storm.svg)

| [storm.toml](../docs/scale/storm.toml) | |
|---|---|
| machines; busy, median and most; tunnel | 60; 58%, 69%; 65% |
| reads; misses | 12.0 million; 1,648 |
| read p50, p99, p99.9, ms | 6.7, **39**, 244 |
| p99 of damaged blocks | **54** |
| p99 of the worst 10 s | **166** |
| unconfirmed reads | 1.7% |
| writes: p50, p99, ms; misses | 14, 160; 0.6% |
| copies lost; repaired in | 5.99 million; 259 s |
| CPU an operation, ms | 2.40 |
| a peer's memory, median and most, MiB | 60, 71 |
| leavers that took over three minutes, of 6 | 0 |

- The load lasts 200 s, so the last 90 s of the repair ran without it.
- The missed reads all fall in one window, in which one machine's client had too many calls in progress and refused more. We did not find why.
- Most missed writes went to cohorts with too few working members. 59 of the 2,048 cohorts ended incomplete; their old blocks read as unconfirmed until the gap is written off.
- The leavers had little to spare, we think: [in two rehearsals](leavers.md) half of them overran, and only one of two causes was mended.

### Cold readers, far away, at all sizes

200 peers on 17 machines, at the full-size load for each peer, with blocks from 4 KB to 1 MiB that average 512 KB. Packets between machines take 25 ms each way, and the lab caps each peer's uplink
at 50 Mbit/s, a whole message at a time. Every read has a new identity and only its routes. A tenth of the peers die at 30 s. The median machine was 12% busy.

| [distant.toml](../docs/scale/distant.toml) | 82a2579 |
|---|---|
| up to 64 KB: p50, p99, ms | 106, 193 |
| larger, less their time at 50 Mbit/s | 23, **215** |
| all sizes, p99: before the faults; overall; of damaged blocks; of the worst 10 s | 356; 332; 315; 377 |
| reads missed, of 45,000 | 0 |
| writes: p50, p99, ms; misses | 190, 1,442; 0.7% |
| copies lost; repaired in | 2,261; 148 s |
| the median peer's read traffic, MB/s | 1.2 |

Every write that missed was to a cohort with too few working members.

## The width

Each peer gets 1.5 reads and 0.2 writes a second, with 5% rotation an hour. At 30 s, one peer in 200 dies. There are ten blocks of 4 KB for each peer, far fewer than at full size.

![p99 of reads at three sizes](../docs/scale/width.svg)

| | [400](../docs/scale/width-400.toml) | [4,000](../docs/scale/width-4000.toml) | [40,000](../docs/scale/width-40000.toml) |
|---|---|---|---|
| machines; peers on each | 2; 200 | 14, and 4 for stewards; 286 | 135, and 4 for stewards; 296 |
| busy, median and most; tunnel | 28%; 21% | 39%, 52%; 46% | 53%, 79%; 59% |
| reads; misses | 72,000; 0 | 719,000; 0 | 7.2 million; 1,085 |
| read p50, p99, p99.9, ms | 2.3, 6.7, 25 | 2.8, 9.3, 22 | **6.6, 67**, 582 |
| p99 of damaged blocks; of the worst 10 s | 7.6; 14 | 10; 12 | 48; 180 |
| writes: p50, p99, ms; misses | 5.7, 14; 0 | 7.6, 20; 0 | 22, 213; 0.14% |
| copies lost; repaired in | 371; 49 s | 3,057; 56 s | 31,110; 62 s |
| the median peer: memory, MiB | 15 | 15 | 15 |
| connections | 4 | 14 | 8 |
| upkeep (control and repair, in and out), bytes a second | 2,900 | 2,450 | 1,520 |
| the busiest steward: cores; memory, MiB | 0.08; 48 | 0.41; 262 | 1.66; 1,630 |
| its disk, MiB; growth, KB a second | 5; 24 | 21; 79 | 312; 766 |
| a first read, beside the block: median and most, KB | 4.0, 10 | 5.7, 12 | 4.7, 12 |
| CPU an operation, ms | 4.2 | 4.0 | 5.0 |

**Read latency was not flat.** At 40,000 each client began with routes to at most 3,000 of the 65,536 cohorts, and a read of another took three round trips, not one. [It now takes two](routes.md), which has not been run at this size. The worst 10 s came before the deaths, and
by the last 10 s, p50 and p99 had fallen to 5.5 and 30 ms. The machines were also busier, and the top block took 560 writes a second. We have not separated these causes.

- The missed reads were all refused by a client that had too many calls in progress. They came in two bursts, and only one machine had a burst of misses.
- Stewards evict at most ten peers a second. So every liar went during the smaller runs, but only 828 of 4,000 during the largest, and **that flatters its upkeep**.
- We stopped the largest run two minutes after its load, for its cost. Every copy had been shown, and the checker's whole sample read back. 29 machines had not finished, and gave no findings of their own;
  the other machines' findings named every peer that the checker required.
- A steward's disk grew at a rate of 24 TB a year (extrapolated) while peers were replaced at 16 times the planned rate, and at 0.7 TB a year among 400 peers. A calm network of 40,000 lies between, and was not measured.
  A steward keeps only two checkpoints and a capped log, which should hold it under 2 GiB; no run was long enough to show that.

### Throughput and machines

Every machine has the same work: 32 peers, and 32,000 blocks of 256 bytes that it stores with 128 writers, and then reads back with 64 readers who begin with no routes. Nobody lies.
Efficiency is the median machine's rate among 60, over that among 6.

| [throughput.toml](../docs/scale/throughput.toml), the median machine | [6 machines](../docs/scale/results/throughput-6.json) | [60 machines](../docs/scale/results/throughput-60.json) | efficiency |
|---|---|---|---|
| writes a second; tunnel | 1,792; 73% | 1,080; 86% | **60%** |
| reads a second; tunnel | 8,321; 84% | 4,301; 75% | **52%** |

So ten times the machines do five or six times the work. The small network has three advantages: its calls to one peer share packets more often, a sixth of them never leave their machine,
and a client has a tenth as many peers and routes to meet in a run of half a minute. We have not measured them apart.
At the storm's fixed load for each peer, CPU for an operation grew by 4% over the same range, from 2.31 ms (at c0a116e) to 2.40.

## Real faults

48 peers and 4 stewards on 8 machines of 2 cores, under 400 reads and 80 writes a second from a ninth, 30% of the writes conditional.
Nobody lies. The lab is told of no fault, so the checker excuses nothing. These come one after another in 400 s:

| fault | |
|---|---|
| power cut, losing unsynced writes | one machine; three; all |
| two-way partition | stewards 2 and 2; three stewards from 30 of the peers, for 30 s |
| one-way partition | two machines, one with a steward |
| disks | a steward's machine at 30 operations a second; two full to the last byte |
| packets | 10% lost |
| clocks | +1 h at a steward, −1 h, +24 h |
| destroyed | two machines, one with a steward |

| [faults.toml](../docs/scale/faults.toml) | |
|---|---|
| violations; peers evicted | 0; 0 |
| revisions saved, and read back | 30,261 |
| reads; misses; unconfirmed | 160,133; 952; 18% |
| writes refused or unknown | 11% |

- Stewards cut off from 30 of the 48 peers declared an outage, and unseated nobody.
- The missed reads came while all machines were down or restarting: the client had too many calls waiting, and refused more at once. The client has [changed since](load.md).
- 11 of the 64 cohorts were left incomplete by the loss of two machines, which held a quarter of the peers.
- A [check from outside](outside-check.md#on-real-machines) ran harsher faults on saturated machines. It found no violation either, but over half of its writes missed.
  In a later run with gentler faults, 18 and 26% did, and writes still took up to half a minute to recover from a long partition.

## The first runs with the shipped timers

These figures are **measured**, and each column is **one run**: of `395f95b79` for 4,000 peers, and of `1aa280730` for 20,000, which differs only in how the network is founded.
[lab.md](../docs/lab.md#many-machines) says how to run them, and [`scale/results/`](../docs/scale/results) has the lab's full results.

- **Every block has 4 KB.** The machines could not have carried the real mix of sizes. A peer starts with ten blocks, or two at peak load, so a repair moves little.
- Machines are 50 ms apart, with packets of 1,500 bytes and no cap on any peer's line. Traffic inside a machine has no delay.
- Each virtual machine has 8 cores, and runs either a steward on four of them, or 200 peers and their share of the readers. Its packets pass through a tunnel that is one thread on the same cores.
- The machines differed in speed by up to three times. With 20,000 peers, the stewards got four of the quickest.
- Keys are Zipf 0.99, and 5% of the peers rotate in an hour. One in 50 lies or withholds from the start, and one in 200 dies at once. Its port then answers "closed", which is kinder than silence.
- The checker has the whole history of a sample of blocks. Every other answer is verified on its own machine.

### Routeless readers

Each read is by a new client with no route, under one of its machine's 256 identities. That is dear, so the load for each peer is **a fifth of the peak**.
The run lasts 750 s with the timers that ship. The deaths come at 30 s, a further 8% of the peers begin to lie at 600 s, and the mass repair begins at 630 s.

| | [4,000 peers](../docs/scale/full-4000.toml) | [20,000 peers](../docs/scale/full-20000.toml) |
|---|---|---|
| machines; how busy, median and most | 24; 32%, 46% | 104; 45%, 68% |
| reads and writes a second | 1,200; 160 | 6,000; 800 |
| read p50, p99, p99.9, ms | 104, **154**, 246 | 110, **201**, 1,130 |
| p99 before 630 s; from then on | 154; 162 | 180; **348** |
| p99 of damaged blocks; of the worst 10 s | 150; 319 | 356; 2,556 |
| p99 of the load's own lateness, which those include | 5 | 14 |
| reads missed | none of 899,954 | 125 of 4,498,880 |
| reads unconfirmed | 0.03% | **13.5%** |
| writes: p50, p99, ms; missed | 156, 287; none | 209, miss; **13.6%** |
| copies lost; repaired after | 8,259; 607 s | 39,151; **not repaired** |
| the median peer's memory, MiB | 21 | 29 |
| the busiest steward: cores; MiB | 0.34; 197 | 0.87; 1,508 |
| a first read, beside the block, KB at most | 21 | 22 |

### Peak load

Each peer gets its full 1.5 reads and 0.2 writes a second for 90 s. A machine's readers share one long-lived client, and the blocks that are read most are written least. The dead are unseated after 40 s, and not ten minutes.

| | [4,000 peers](../docs/scale/peak-4000.toml) | [20,000 peers](../docs/scale/peak-20000.toml) |
|---|---|---|
| machines: how busy, median and most | 49%, 58% | 69%, 82% |
| reads and writes a second | 6,000; 800 | 30,000; 4,000 |
| read p50, p99, p99.9, ms | 53, **110**, 223 | 75, **miss**, miss |
| p99 of damaged blocks; of the worst 10 s | 110; 207 | miss |
| reads missed; unconfirmed | none; 0.1% | **6.2%; 20%** |
| writes: p50, p99, ms; missed | 150, 369; none | 373, miss; **27%** |
| copies lost; repaired after | 1,675; 55 s | 4,441; **not repaired** |

Among 20,000, clients refused calls from the first ten seconds on, because they had too many in progress. Those are 94% of the missed reads, and we did not find why the calls piled up.

### The stewards in these runs

In both runs of 20,000, the stewards began to take live peers for silent within 20 s of the start of the mass repair. Leases ran out, so writes were refused and reads were unconfirmed.
We stopped the stewards after the load, and read every revision back without them. So evictions were not checked in those two runs.

The lab wrapped each steward in a way that made it answer a backlog of heartbeats one disk sync at a time, which the shipped steward does not do.
[That alone reproduces the failure](scale.md#the-lab-slowed-its-stewards) on one machine. The lab is mended, and the stewards of [a later run](where-the-time-goes.md) did not fail so.
