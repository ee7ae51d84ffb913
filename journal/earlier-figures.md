# Earlier figures

These are the runs behind the older targets of [docs/performance.md](../docs/performance.md), and its comparisons between commits. All are from before `7df0df12`, on one machine.

## Two controls of load

All these figures were **measured**, on 32-core AMD EPYC virtual machines that ran nothing else, but whose hosts had other tenants.
*Before* is commit `ac73bdf`, which has the old control of load. *After* is `b3b8264`, which has [the new one](../docs/design.md#load), [less machinery for speed](write-cost.md#what-the-deletions-cost), and much else.
**The two were measured on different occasions**, and one commit's figures vary a good deal between occasions, as [the stress runs](#stress) show.

Unless it says otherwise, a figure is the median of three runs, with seeds 1, 2 and 3, and the worst is in brackets. A figure is **bold** if its median is worse than the worst run before.
A call that is refused, timed out or stale is a miss, and *miss* marks a quantile that falls among those.

    for seed in 1 2 3; do sudo docs/scenarios/yardstick.sh $seed; done

| target | result | |
|---|---|---|
| The new control of load is no worse than the old | Better in bursts of reads, in `town`'s repair, and in reads that are missed or unconfirmed in `home` and `world`. Worse in `siege`, `many` and `stall`, in the median write of `home` and `world`, and in most reads of `world`; a little worse in `town` | **missed** |
| [Five guards on cost](#the-guards-on-cost) | only large reads stay above theirs, and the loopback storm is over its bound | four **missed**, and the storm |
| No broken promise | the checker found none in any run made after | met |

### Stress

Each ran on five cores, beside the other five. [lab.md](../docs/lab.md#what-a-run-does) says what they do. We measured `ac73bdf` on two occasions, and give both; bold is worse than all six of those runs.
On the first occasion one round waited 341 s for its host, and on the second none waited over 49 s.

| | | read p50, ms | read p99 | reads missed, % | write p50, ms | write p99 | writes missed, % | CPU-ms an operation | peer PSS, most, MiB |
|---|---|---|---|---|---|---|---|---|---|
| `burst` | before | 1,114 (1,229) | 1,540 (1,655) | 0 | 274 (307) | 410 (426) | 0 | 14.6 (14.6) | 73 (76) |
| | before, again | 1,360 (1,376) | 1,753 (miss) | 0 (12.9) | 336 (868) | 487 (1,114) | 0 | 17.1 (36.9) | 79 (99) |
| | after | 590 (729) | 1,130 (1,704) | 0 | 377 (721) | 623 (1,245) | 0 | 15 (20) | 49 (51) |
| `stall` | before | 1.3 (1.4) | 1,851 (1,868) | 0 | 4.6 (5) | 1,884 (1,901) | 0 | 1.7 (1.7) | 37 (38) |
| | before, again | 1.7 (2.3) | 1,819 (1,868) | 0 | 6.1 (7.6) | 1,868 (1,917) | 0 | 1.9 (2) | 37 (38) |
| | after | **5.5 (6.9)** | **2,163 (2,392)** | 0 | **14 (17)** | **2,228** | 0 | **2.2** | **39 (41)** |
| `many` | before | 47 (647) | 1,294 (miss) | 0 (3.2) | miss | miss | 85.5 (93) | 0.8 (0.9) | 49 (50) |
| | before, again | 1,688 (6,357) | miss | 26 (46.2) | miss | miss | 90.6 (93.3) | 0.9 | 58 (66) |
| | after | 1,393 (miss) | miss | 37.3 (56.9) | miss | miss | **94.7 (96.2)** | 0.8 | 46 (47) |
| `siege` | before | 7.1 (12) | 541 (655) | 0 | miss | miss | 55.7 (57.5) | 5.3 (5.4) | 49 (51) |
| | before, again | 41 (52) | 1,008 (1,507) | 0 (0.3) | miss | miss | 68.5 (70.4) | 5.6 (5.7) | 50 |
| | after | **336 (1,294)** | **7,078 (miss)** | **0.4 (3)** | 5,636 (miss) | miss | 47.8 (50.8) | **6.2 (6.3)** | 47 (50) |
| `busy-cohort` | before | 186 (186) | 451 (492) | 0 |  |  |  | 44.1 (44.8) | 46 (46) |
| | before, again | 182 (188) | 463 (524) | 0 |  |  |  | 49.9 (50.8) | 46 |
| | after | 186 (188) | **606 (672)** | 0 |  |  |  | **51.8 (53.1)** | 44 (45) |
| `crowd` | before | 176 (178) | 606 (672) | 0 | 901 (926) | 926 (942) | 0 | 11.1 (12.5) | 33 (33) |
| | before, again | 176 (178) | 606 (1,262) | 0 | 1,229 | 1,245 (1,622) | 0 | 12.3 (13.3) | 33 |
| | after | 168 (170) | 664 (6,160) | 0 (0.1) | 868 (926) | 1,065 (1,098) | 0 | 13.3 (18.3) | 30 (32) |

The three rounds after waited 13, 41 and 12 s.

- **`siege`** saves somewhat more writes, and its reads are several times as slow. Of them 6 to 26% were unconfirmed, against 1.5 to 3.4% on the second occasion before. [The journal](strangers.md#a-siege) says what we know of the cause.
- **`many`** missed 34 to 57% of its reads, and 11 to 15% were unconfirmed. Before, it missed anything from none to 46%, and on the second occasion under 1% were unconfirmed.
- In **`stall`**, read p99 was 30 to 46 ms in the last window, against 11 or 12 on the second occasion before.
- In **`crowd`**, two runs had a p99 of 1,065 and 1,081 ms in the first 10 s, as before. **The other took over 10 s to settle**, missed 14 reads, and had a p99 of 5 s in its second window. We do not know why.

### The guards on cost

    lanternlab bench --against etcd --duration 2s --put-mib 256

These are operations per CPU-second, as a multiple of etcd's in the same run, **measured** on loopback on a 32-core machine. Each run is listed, bold is below the guard, and no call missed.
`75ff442` precedes the first flight of reads and the single upload of writes, and `d167b8e` has both. Those two alternated on one machine, whose host kept the processors waiting for 118 to 143 s in each run of about 45 s.
`ac73bdf` is the last measured commit that met all five, and its runs are from an earlier occasion.

| | guard | `ac73bdf` | `75ff442` | `d167b8e` | |
|---|---|---|---|---|---|
| get 4 KB | 1.6 | 1.65, 1.72, 1.74 | **1.52, 1.41, 1.50** | **1.40, 1.54, 1.33** | **missed** |
| get-first 4 KB | 1.0 | 1.19, 1.24, 1.10 | **0.86, 0.76, 0.80** | **0.92, 0.84, 0.84** | **missed** |
| get 512 KB | 1.0 | 1.22, 1.26, 1.28 | **0.91, 0.97**, 1.02 | 1.09, 1.15, 1.14 | met |
| put 4 KB | 0.4 | 0.55, 0.55, 0.54 | **0.34, 0.36, 0.33** | **0.33, 0.34, 0.35** | **missed** |
| put 512 KB | 1.0 | 1.13, 1.11, 1.11 | 1.69, **0.66**, 1.07 | **0.71, 0.70, 0.52** | **missed** |

| CPU-ms an operation: median (worst) | `75ff442` | `d167b8e` | etcd, in all six runs |
|---|---|---|---|
| get 4 KB | 0.87 (0.91) | 0.89 (0.97) | 1.24 to 1.33 |
| get-first 4 KB | 1.63 (1.65) | 1.51 (1.52) | 1.25 to 1.31 |
| get 512 KB | 4.6 (4.9) | 4.1 (4.2) | 4.4 to 4.8 |
| put 4 KB | 8.7 (8.9) | 8.1 (8.3) | 2.7 to 2.9 |
| put 512 KB | 47 (58) | 71 (78) | 38 to 80 |

So small calls cost about what they did at `75ff442`, large reads cost less, and **a large write costs half as much again**. The journal has the causes, for [reads](read-cost.md#the-result) and for [writes](write-cost.md#what-uploading-once-costs).
On an earlier occasion the medians of `b3b8264`, shortly before `75ff442`, were 1.36, 0.97, 1.08, 0.34 and 0.98, so a ratio seems to move by up to a sixth with the host.

The loopback [storm](#storm) is a guard too. These are **one run each**, one after the other on one machine. No call missed, and the checker found no broken promise.

| | guard | `75ff442` | `4f5e1b2` | |
|---|---|---|---|---|
| read p99, ms: calm | | 69 | 84 | |
| all reads | twice the calm plus 10 ms: 147 and 178 | 53 | **215** | **missed** |
| damaged blocks | | 56 | 256 | |
| worst 10 s | | 103 | 369 | |
| write p99, ms | | 129 | 315 | |
| the load's own lateness: p99, ms | | 14 | 75 | |
| copies back | 250,000 in 5 minutes | 278,941 in 115 s | 278,350 in 93 s | met |
| the largest peer, MiB PSS | 100 | 59 | 62 | met |
| the host kept the processors waiting, s | | 261 | 50 | |

**The storm has got worse**, and the host does not explain it. A second run of nearly the same code, with every process being profiled, had a p99 of 418 ms against a bound of 262.
`82a2579` gave 7.8 ms (17.7). [The journal](read-cost.md#reads-in-a-storm) says what we know of the cause.

The peers of that storm hold under half as much as a full peer, which has 52,500 blocks. We measured full ones on a shared machine, in **one run each**, and both guards on memory were met.
Seven idle peers had 32 to 37 MiB PSS, against a guard of 40. When two of 20 died under load, the largest had 58 MiB, against a guard of 100, and 103,444 copies were back in 33 s.

## On loopback

Everything from here on is of commits older than `ac73bdf`. It is **measured**, over loopback on a 32-core AMD EPYC virtual machine that ran nothing else, unless it says otherwise. Its host had other tenants;
a run is marked *contended* if the processors waited over 30 s in all for them. *Final* is commit `82a2579`, the last of an earlier round of work on speed, and *baseline* is [commit `21e5576`](baseline.md).
A figure with a bracket is the median of three runs, and the worst; a list has each run.
CPU counts every process. A miss counts as infinitely slow. [lab.md](../docs/lab.md) and [bench.md](../docs/bench.md) give the rules, and [scale.md](../docs/scale.md) has many machines.
Every run of the final commit on this machine is here. The checker found no broken promise in any.

## What got worse

The last work had a price. Each pair is before and after, from one or two runs on a few cores, before the final commit.

- [A first read of 1 MiB](calling-load.md#cold-readers) over a narrow link: a median of 339 ms became 451 behind 50 Mbit/s, and 258 became 404 from uplinks of 20.
- [Recovery after the processors were starved](calling-load.md#cold-readers): 30% of large reads were late, and now 66%.

## Cost

    lanternlab bench --against etcd --duration 2s --put-mib 256

There are 7 peers and 64 clients, eight to a pool; no call missed. The two commits alternated, with half the default time and data.
The final commit's third run shared a contended four minutes with the runs of the peak, the crowd and the paused members below.

| times etcd's operations per CPU-second in the same run | baseline | final |
|---|---|---|
| get 4 KB | 1.09, 1.14, 1.16 | 1.90, 2.03, 2.06 |
| get-first 4 KB | 0.59, 0.60, 0.59 | 1.30, 1.29, 1.30 |
| get 512 KB | 0.75, 0.74, 0.73 | 1.28, 1.19, 1.17 |
| put 4 KB | 0.25, 0.27, 0.26 | 0.52, 0.47, 0.48 |
| put 512 KB | 1.48, 0.61, 0.62 | 1.63, 1.11, 1.36 |

| CPU-ms an operation | baseline | final | etcd beside it | final, calls a second |
|---|---|---|---|---|
| get 4 KB | 0.918 (0.928) | 0.533 (0.545) | 1.04 | 35,804 |
| get-first 4 KB | 1.76 (1.78) | 0.808 (0.854) | 1.04 | 15,821 |
| get 512 KB | 4.80 (4.88) | 3.01 (3.08) | 3.60 | 5,630 |
| put 4 KB | 8.19 (8.49) | 4.52 (4.60) | 2.14 | 4,043 |
| put 512 KB | 45.6 (61.5) | 22.4 (25.3) | 30.5 | 656 |

The ratios of 1.48 and 1.63 for large puts owe much to etcd's bad runs, at 91 and 36 ms. A contended host [raises our cost](read-cost.md#our-wrong-guesses): there, an earlier commit's first reads fell to 0.87 times etcd.
Part of the gain on small calls comes from sharing packets. That helps a gateway, and not a reader who asks once. For writes it was [a trade](write-cost.md#gathering-writes) of some speed for cost, and has since been removed.

## Storm

    lanternlab run docs/scenarios/storm.toml

100 peers, of which 5 lie, 5 withhold and 10 die at once, hold 336,000 blocks of 4 KB. 2,048 warm readers share 8 sets of connections and caches, and make 6,300 reads and 840 writes a second,
which is half of [saturation](#overload). All runs have the same seed. The first column is from an earlier occasion, before [the last work on storms](storms.md#how-many-hurry).

| | `1ae0b42` | final; the first run contended | final, 52,500 blocks a peer; one run, contended |
|---|---|---|---|
| read p99, ms: calm | 10.5, 10.8, 10.2 | 36.9, 10.5, 10.2 | 24.3 |
| all | 9.9, 7.6, 9.3 | 17.7, 7.8, 7.2 | 10.5 |
| damaged blocks | 14.7, 9.2, 12.3 | 16.0, 8.2, 7.9 | 12.5 |
| worst 10 s | **32.8**, 15.1, **34.8** | 60.9, 13.2, 12.9 | 35.3 |
| twice the calm p99 plus 10 ms | 31.0, 31.6, 30.4 | 83.7, 31.0, 30.5 | 58.6 |
| read p99, ms: from 20 s, when the peers die, to 30 s | 32.8, 10.2, 34.8 | 19.2, 9.2, 9.3 | 27.1 |
| read p99.9, ms | 35, 18, 41 | 55, 15, 14 | 26 |
| reads missed | 0 of 1.9 million | 0 of 2.0 million | 0 of 2.2 million |
| unconfirmed reads | 1.6%, 0.8%, 0.8% | 0.6%, 0.5%, 0.5% | 0.2% |
| write p99, ms | 91, 27, 26 | 48, 21, 21 | 29 |
| write p99.9, s | 7.5, 4.8, 5.1 | 2.3, 1.7, 1.5 | 0.5 |
| writes missed | 0 of 255,000 | 0 of 271,000 | 0 of 295,000 |
| copies lost | about 273,000 | about 274,000 | 599,101 |
| redundancy back, s | 79, 93, 71 | 103, 65, 94 | **343** |
| CPU-ms an operation | 3.12, 2.99, 3.14 | 3.19, 3.12, 2.89 | 3.18 |
| peer PSS, most, MiB | 60, 60, 60 | 59, 59, 58 | 66 |

**The calm includes the eviction of the liars**, and the repair of their seats. That makes the relative bound easier: the last windows, near the end of repair, had a p99 of 3 to 6 ms.
In all three runs the worst 10 s came before the deaths. The load lasts until repair ends. A cohort that loses three members still [holds its writes for six or seven seconds](stalls.md#the-waits-that-were-left).

**With full peers, repair took too long on a contended host.** That run has `blocks = 750000` and `settle = "5m"`. We ran it once more, on another 32-core machine that was idle.
No call missed; p99 was 4.4 ms overall, 5.2 for damaged blocks and 6.5 in the worst 10 s. 600,682 copies were back in 112 s, and the largest peer had 67 MiB. So the host was probably the cause: repair slows when its machine does.
On that machine `1ae0b42` had given 10, 15 and 46 ms, and 159 s. That time was flattered, since the run's load stopped 150 s after the deaths.

We ran the baseline once at this load, with `until_repaired` off and `settle = "10s"`. The host was contended, and we stopped it after 240 s, with no figures. At 4,200 calls a second, on an earlier occasion, its p99 was 1,720 ms (1,753).

## Flood

    lanternlab run docs/scenarios/flood.toml

The same peers and load, with fewer blocks, one death and eight attackers: each kind of bad proof, from a seated peer and from strangers. **One run each.**
The baseline's was contended, on an earlier occasion, at 4,200 calls a second.

| | baseline | final |
|---|---|---|
| read p99, ms: calm | 106 | 5.3 |
| during the flood | 467 | 6.0 |
| damaged blocks | 483 | 5.9 |
| worst 10 s | 479 | 6.7 |
| read p99.9, ms, whole run | 664 | 20 |
| reads and writes missed | 0 | 0 |
| unconfirmed reads | 2.2% | 0.1% |
| write p99, ms | 541 | 17 |
| redundancy back, s | 11 | 13 |
| peer PSS, most, MiB | 109, attackers included | 42 |
| bad proofs delivered, a second | about 75,000 | about 20,000 |

**The rates.** A peer's budget then let one sender waste at most 500 checks a second, and an attacker has about 50 fellow members, so ten times what they *would* check
is 250,000 a second. That is what each attacker with bad signatures or replays tries for; those with oversized and bloated proofs try for 5,000 and 15,000,
far beyond what loopback carries. What they *could* check, with no budget and all 32 cores at 57 µs a proof, is about 560,000 a second (calculated), and no attacker on the same
machine can send ten times that. Victims leave a sender of junk unread, and these attackers skip shots while many are unanswered, so of 1,040,000 a second asked for, 2% arrived.
[A siege](strangers.md#a-siege) of victims on one core does reach ten times, by datagram, and **that commit did not withstand it**. By stream from one address, p99 was 25 to 56 ms and no write missed; from 256 addresses, a third or more did.

## A crowd

    lanternlab run docs/scenarios/crowd-20.toml

668 reads a second of one block of 512 KB, whose cohort has uplinks of 20 Mbit/s, 50 ms away. **One run, contended.** None of 38,950 reads missed. The median was 176 ms, and p99 492.
By windows of 10 s, p99 was 1,065, 225, 242, 231, 254 and 231 ms. That was with the earlier caches; [the journal](hot-blocks.md#the-result) has the figures of those that ship.

## Paused members

    lanternlab run docs/scenarios/paused.toml

Two members of the busiest cohort are stopped for 20 s, while writers race for blocks of up to 1 MiB. **One run, contended.** Read p99 was 12.2 ms before and 9.6 from then on, and no read missed.
Write p99 was 44 ms. Four of 3,560 writes missed. We kept only the first kind of error: a conditional write was overtaken by a rival before its outcome was known.

## Overload

    lanternlab run docs/scenarios/overload.toml     # with reads and writes scaled

100 peers for 15 s, with no deaths. We call 14,280 calls a second saturation: on a quiet host an earlier commit did nearly all of them, with a read p99 of 320 and 557 ms.
These are [three runs each](load.md) of the final rule for refusing, **on a contended host**.

| offered, a second | result |
|---|---|
| 14,280 | 4%, 7% and 27% of reads refused |
| 28,560 | 12,700, 13,100 and 12,500 calls done a second; peers within 39 MiB |
| 7,140, with 89 peers stopped for 2 s | no read refused; up to 174 of 94,601 were stale, and marked unconfirmed |

`704ab64` did more at twice saturation, on a quiet host: 13,800, 16,300 and 15,900. It refused in 13 to 19 ms, but it also refused after any stall.
A client now waits a second to see whether its backlog shrinks, or three after a stall, and the calls of that time are answered late.

**Many small clients are harder**, since none of them sees the overload. At earlier commits peers asked them to hold calls back; now peers [refuse by delay](load.md).
With seven peers on one core, at earlier commits, reads alone kept only 55 to 70% of their peak. In `many.toml` every read was answered, with medians of 114 and 14 ms in two runs, but only 65 and 139 of 500 writes a second were saved.

## The peak load

    lanternlab run docs/scenarios/peak.toml         # with reads and writes scaled

21 healthy peers, 4 KB, 10 s, and 2,048 clients on the same machine, sharing 4 sets of connections. **One run each, contended.**

| of the peak | reads + writes offered | reads refused | writes refused | read p99, ms | CPU-ms an operation |
|---|---|---|---|---|---|
| 25% | 15,000 + 2,000 | 0 | 1.4% | 205 | 1.4 |
| 35% | 21,000 + 2,800 | 1.2% | 11% | miss | 1.1 |

So one machine carried not quite a quarter of the peak. On a quiet one, an earlier commit carried 35% with no refusal, and a read p99 of 16, 96 and 67 ms.

## An idle peer

    lanternpost up --peers 7

Seven peers each held 52,500 blocks of 4 KB, rested for 60 s, and were watched for 30 s four times. [One run](idle-peer.md#what-we-tried), shortly before the final commit, on six quiet cores, gave 0.16 to 0.24% of a core.
With busy neighbours, older commits used up to 0.56%. One of those had 31 to 35 MiB PSS, which shares the program's pages among the processes; RSS was 78 to 81 MiB.
`up` beats and scrubs twenty to thirty times as often as a public network. With public timing, [an earlier commit](idle-peer.md#the-problem) used at most 0.14%.
