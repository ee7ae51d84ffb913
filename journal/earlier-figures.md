# Earlier figures

These are the figures of earlier commits, which each section names. [docs/performance.md](../docs/performance.md) has the present ones.
All but [one section](#after-the-fixes-of-wrong-answers) are from before `7df0df12`. The fixes that led to that commit [had a cost](cost-of-the-fixes.md) that those figures lack: above all, reads in `home` became slower, and more of them failed.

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
a run is marked *contended* if the processors waited over 30 s in all for them. *Final* is commit `82a2579`, the last of the earlier work on speed, and *baseline* is [commit `21e5576`](baseline.md).
A figure with a bracket is the median of three runs, and the worst; a list has each run.
CPU counts every process. A miss counts as infinitely slow. [lab.md](../docs/lab.md) and [bench.md](../docs/bench.md) give the rules, and [another entry](earlier-scale.md) has many machines.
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

## After the fixes of wrong answers

`7df0df12` and `71a67e56` were **measured** in turn on an idle machine with 32 cores. Each figure is the median of three runs, with the worst in brackets.
`town` is `lanternlab run town --cores 32`, with seeds 81401 to 81403, and processor time is from [`lanternlab bench`](../docs/bench.md) on loopback. No run was void, no read missed, and the checker found no violation.

| | `7df0df12` | `71a67e56` |
|---|---|---|
| get 4 KB, CPU-ms | 0.79 (0.82) | 0.76 (0.84) |
| get 512 KB, CPU-ms | 3.78 (3.83) | 3.67 (3.67) |
| put 4 KB, CPU-ms | 6.60 (6.79) | **8.45 (8.58)** |
| put 4 KB, calls a second | 3,713 | **2,954** |
| put 512 KB, CPU-ms | 54.1 (54.3) | 54.3 (62.9, on a contended host) |
| `town`: read p99 up to 64 KB, ms | 233 (236) | 221 (223) |
| `town`: read p99, larger, ms | 647 (762) | 664 (672) |
| `town`: read p99 of damaged blocks, ms | 504 (819) | 721 (729) |
| `town`: read p99.9, ms | 901 (1,032) | 901 (983) |
| `town`: reads unconfirmed | 1.5% (4.0%) | 0.8% (1.4%) |
| `town`: median write, ms | 680 (688) | 680 (696) |
| `town`: writes missed, in each run | 0, 0, 5 | 0, 1, 4 |
| `town`: repair ended after, s | 64 (70) | 71 (**109**) |

**A small write takes 28% more processor time.** [Signed acknowledgements](certificates.md#cost) are the likely cause, but these runs were not profiled.
Reads are no worse that three runs can show, though damaged blocks were slower in two pairs of the three. The slow repair was one run, and we have not traced it. `home` and `world` were not compared.

## On sixty machines

These figures were **measured** with one peer on each of 60 virtual machines, whose links were shaped from outside the program to be [`town` or `home`](../docs/lab.md#three-networks). `world` was not run.
Three peers lie and three withhold. After 12 s six others fall silent, and the load goes on until repair has ended. Times are in ms.
A call that is refused, timed out or stale is a miss, and *miss* marks a quantile that falls among those.
The first two tables give the median of three runs, with the worst in brackets. The three are of slightly different commits, which [the tables of every run](#every-run) name.

| target | result | |
|---|---|---|
| `town`: a routeless reader's p99 is within 200 for every size | 266 (274) up to 64 KB, and 745 (958) above | **missed** |
| `town`: a cold reader's median up to 64 KB is within 75 | 83 (85) | **missed** |
| `home`: a cold reader's p99 is within 200 up to 64 KB, and 500 above | 852 (958) and 4,915 (7,537) | **missed** |
| `home`: a routeless reader's is within 260 and 560 | 999 (1,769) and 6,095 (6,685) | **missed** |
| Repair ends within the 120 s that the scenario allows | in 5 of 6 runs of `town`, and 3 of 6 of `home`; the lab fails the others | **missed** |
| Writes work within 30 s of the end of [a power cut everywhere](#a-power-cut-everywhere) | after 7 s in `town`, and 17 s in `home` | met |
| No broken promise | the checker found none in any run | met |

### Beside HTTPS, and an earlier commit

| p50; p99 | up to 64 KB | larger |
|---|---|---|
| `town`, cold | 83 (85); 203 (215) | 156 (158); 729 (754) |
| `town`, routeless | 135 (137); 266 (274) | 213 (213); 745 (958) |
| `town`, HTTPS | 266; 324 | 505; 737 |
| `town` at `753a175`, cold, through a storm | 115; 160 | 154; 266 |
| `town` at `753a175`, routeless, with no load | 161; 178 | 187; 224 |
| `home`, cold | 137 (139); 852 (958) | 844 (918); 4,915 (7,537) |
| `home`, routeless | 205 (213); 999 (1,769) | 852 (1,049); 6,095 (6,685) |
| `home`, HTTPS | 309; 1,450 | 876; 2,242 |
| `home` at `753a175`, cold, with no fault | 148; 328 | 495; 1,018 |

Each HTTPS fetch took one unverified copy over a new connection, with TLS 1.3 and BBR, from a peer's machine drawn evenly. The sizes and the rate were those of the reads, but nothing else used the links. That was one run of 40 s.
The figures of `753a175` are one run each, on 60 such machines on another day, and nobody lied in them. So neither comparison is of like with like.

In `town` the median verified read takes about half as long as the HTTPS fetch, or less, and the slowest large reads take about as long as its slowest.
Small reads have a better median than at `753a175`. **Every tail is worse than it was then, and in `home` large reads are several times worse at p99.**

### Where the time goes

We printed each reader's counters beside its latency, in a build that differed in nothing else but printing the peers' counters too.

- **In `town` the tail belongs to the three most popular blocks**, and it is there before the storm. Their members send readers to caches, although the busiest block has only 14 reads a second.
  Over four fifths of the slowest 3% of large reads had been challenged by a server to prove their address, against under a fifth of all large reads. We did not find out why.
- **Caches are only part of the cause.** In one run of cold readers with `no_caches` (`97ce96e`), the p99 of large reads was 487 in `town`. In `home` it was 9,437, and 71 reads and 15% of the writes missed. Repair ended in neither.
- **In `home` the uplinks are full.** Peers refused over 20,000 replies a run for that reason. Most of the slowest reads found a source unreachable, and about half or more had been told that one was busy.
- **Writes are slow.** The median write takes 0.9 s in `town`. On one machine, `b3b8264` took 0.3 s, when a writer still sent a whole copy to every member.

### Every run

| `town` | routeless, seed 1 | routeless, seed 2 | routeless, seed 3 | cold, seed 1 | cold, seed 2 | cold, seed 3 |
|---|---|---|---|---|---|---|
| commit | `5c3b202` | `2092470` | `e445288` | `97ce96e` | `e445288` | `e445288` |
| up to 64 KB: p50; p99 | 135; 250 | 137; 274 | 133; 266 | 83; 172 | 85; 215 | 83; 203 |
| larger: p50; p99 | 211; 705 | 213; 958 | 213; 745 | 156; 631 | 158; 729 | 152; 754 |
| all sizes: p99 | 639 | 827 | 664 | 549 | 664 | 655 |
| before the storm: p99 | 471 | 827 | 631 | 532 | 721 | 639 |
| damaged blocks: p99 | 590 | 1,032 | 557 | 319 | 442 | 795 |
| worst window: p99 | 762 | 1,081 | 836 | 655 | 868 | 778 |
| p99.9 | 918 | 1,278 | 901 | 844 | 983 | 926 |
| reads missed | 0 of 8,582 | 0 of 8,401 | 0 of 6,939 | 0 of 6,546 | 0 of 8,284 | 0 of 7,047 |
| reads unconfirmed | 2.5% | 1.1% | 1.7% | 1.2% | 1.1% | 1.6% |
| writes: p50; p99 | 868; 2,163 | 909; 3,506 | 885; 2,490 | 877; 2,949 | 877; 2,720 | 868; 2,654 |
| writes missed | 1 of 1,152 | 0 of 1,201 | 1 of 926 | 5 of 895 | 0 of 1,156 | 2 of 928 |
| repair ended after, s | 92 | **not: 8 copies left** | 67 | 62 | 88 | 69 |
| violations | 0 | 0 | 0 | 0 | 0 | 0 |

| `home` | routeless, seed 1 | routeless, seed 2 | routeless, seed 3 | cold, seed 1 | cold, seed 2 | cold, seed 3 |
|---|---|---|---|---|---|---|
| commit | `5c3b202` | `2092470` | `e445288` | `97ce96e` | `e445288` | `e445288` |
| up to 64 KB: p50; p99 | 203; 729 | 213; 999 | 205; 1,769 | 139; 696 | 135; 852 | 137; 958 |
| larger: p50; p99 | 819; 4,063 | 1,049; 6,685 | 852; 6,095 | 844; 4,915 | 918; 4,588 | 729; 7,537 |
| all sizes: p99 | 3,703 | 5,964 | 5,439 | 4,325 | 4,063 | 6,554 |
| before the storm: p99 | 1,245 | 2,081 | 2,621 | 1,704 | 3,015 | 1,982 |
| damaged blocks: p99 | 3,211 | 7,209 | 4,063 | 3,899 | 3,801 | 7,995 |
| worst window: p99 | 4,588 | miss | 9,044 | 7,602 | 4,981 | miss |
| p99.9 | 4,915 | miss | 9,175 | 7,733 | 5,571 | miss |
| reads missed | 0 of 9,157 | 11 of 9,117 | 2 of 9,120 | 3 of 9,157 | 0 of 9,242 | 14 of 9,120 |
| reads unconfirmed | 3.4% | 2.6% | 2.1% | 1.7% | 2.1% | 2.7% |
| writes: p50; p99 | 3,342; miss | 3,506; miss | 3,506; miss | 3,310; miss | 3,506; miss | 3,277; miss |
| writes missed | 36 of 1,228 | 94 of 1,274 | 35 of 1,251 | 18 of 1,228 | 50 of 1,227 | 70 of 1,251 |
| repair ended after, s | 116 | **not: 215 copies left** | **not: 228 copies left** | 114 | **not: 154 copies left** | 116 |
| violations | 0 | 0 | 0 | 0 | 0 | 0 |

The scenario is [`scale/town.toml`](../docs/scale/town.toml), and [lab.md](../docs/lab.md#many-machines) says how to run it. The time for repair includes 40 s of waiting for the dead, where a public network waits ten minutes.

- A peer or steward had a machine of one core. Eight machines of two cores, with fast links, made the calls; `home`'s runs of `e445288` had six. In `home`'s run of `2092470`, two of the eight still ran `52cbdad`.
- No two reads shared a connection, a key or a cache, but those of one machine shared its address. Each machine's writers shared one set of connections.
- Packets pass through a tunnel that uses the machine's own cores, and machines differ in speed by up to a factor of two. In `town`, opening a TCP connection took 50 ms at the median and 81 at p99.
- The dead were killed and cut off at the same moment, until 92 s later. Evicted liars were not replaced, which flatters the end of each run.
- We abandoned two more runs of each network, because we had cut off the wrong machines or been late to do it.

### A power cut everywhere

All 60 peers and four stewards lost their power, and with it their unsynced writes, under 90 reads and 60 writes a second. They returned about 30 s later.
The timers were a public network's, and nobody lied. Each column is **one run** of [`scale/power.toml`](../docs/scale/power.toml), at `52cbdad`.

| | `town` | `home` |
|---|---|---|
| the last write that was refused, or was unconditional and failed, began so long after the return | 7 s | 17 s |
| writes begun over 30 s after it; those whose outcome was unknown | 1,261; 1 | 1,261; 3 |
| revisions saved, all of which were read back | 4,017 | 3,961 |
| violations | 0 | 0 |

The four unknown outcomes were of conditional writes, and came within a second. Each run had one like them before the cut.

## The yardstick

Changes were judged by these figures. Unless it says otherwise, each was **measured** on a 32-core AMD EPYC virtual machine that ran nothing else, but whose host had other tenants,
and is the median of three runs, with seeds 1, 2 and 3, and the worst in brackets. One commit's figures vary a good deal between occasions.

    for seed in 1 2 3; do sudo docs/scenarios/yardstick.sh $seed; done

### Three networks

The figures for `town` and `home` are [above](#on-sixty-machines). `world` was last measured at `3cc1494`, on ten cores of a contended host: its routeless reads had a p50 of 664 (672) ms and a p99 of 5,571 (8,651), 28% of its writes missed, and its repair never ended.

**In `world` one client reads back about 90 revisions a second,** 256 at once (96 and 91 in two runs, with no violation). [The journal](many-reads.md) says what held that down.

### Stress at b3b8264

These are of `b3b8264`. Each ran on five cores, beside the other five, and the checker found no violation. [lab.md](../docs/lab.md#what-a-run-does) says what they do.

| | read p50, ms | read p99 | reads missed, % | write p50, ms | write p99 | writes missed, % | CPU-ms an operation | peer PSS, most, MiB |
|---|---|---|---|---|---|---|---|---|
| `burst` | 590 (729) | 1,130 (1,704) | 0 | 377 (721) | 623 (1,245) | 0 | 15 (20) | 49 (51) |
| `stall` | 5.5 (6.9) | 2,163 (2,392) | 0 | 14 (17) | 2,228 | 0 | 2.2 | 39 (41) |
| `many` | 1,393 (miss) | miss | 37.3 (56.9) | miss | miss | 94.7 (96.2) | 0.8 | 46 (47) |
| `siege` | 336 (1,294) | 7,078 (miss) | 0.4 (3) | 5,636 (miss) | miss | 47.8 (50.8) | 6.2 (6.3) | 47 (50) |
| `busy-cohort` | 186 (188) | 606 (672) | 0 |  |  |  | 51.8 (53.1) | 44 (45) |
| `crowd` | 168 (170) | 664 (6,160) | 0 (0.1) | 868 (926) | 1,065 (1,098) | 0 | 13.3 (18.3) | 30 (32) |

The target was to be no worse than the control of load that this one replaced. That is **missed**, above all in `siege`, `many` and `stall`: see [the comparison](#two-controls-of-load).
Peers have since been changed for `siege` and `many`. There are later figures, of [one run of `many`](load.md#before-and-after) and of [a siege from a thousand addresses](bugs/outside-120.md).

### The guards at d167b8e

    lanternlab bench --against etcd --duration 2s --put-mib 256

These are operations per CPU-second of `d167b8e` on loopback, as a multiple of etcd's in the same run. Each run is listed, and no call missed. The host was contended, and a ratio seems to move by up to a sixth with that.

| | guard | measured | |
|---|---|---|---|
| get 4 KB | 1.6 | 1.40, 1.54, 1.33 | **missed** |
| get-first 4 KB | 1.0 | 0.92, 0.84, 0.84 | **missed** |
| get 512 KB | 1.0 | 1.09, 1.15, 1.14 | met |
| put 4 KB | 0.4 | 0.33, 0.34, 0.35 | **missed** |
| put 512 KB | 1.0 | 0.71, 0.70, 0.52 | **missed** |

`ac73bdf` is the last measured commit that met all five. The journal has [its runs](#the-guards-on-cost), and the causes for [reads](read-cost.md#the-result) and for [writes](write-cost.md#what-uploading-once-costs).

The loopback [storm](#storm) is a guard too. This is **one run** of `4f5e1b2`, in which no call missed and no promise broke.

| | guard | measured | |
|---|---|---|---|
| read p99, ms | twice the calm p99 plus 10 ms: 178 | 215 | **missed**; [why](read-cost.md#reads-in-a-storm) |
| copies back | 250,000 in 5 minutes | 278,350 in 93 s | met |
| the largest peer, MiB PSS | 100 | 62 | met |

The peers of that storm hold under half as much as a full peer, which has 52,500 blocks. We measured full ones on a shared machine, in **one run each**, and both guards on memory were met.
Seven idle peers had 32 to 37 MiB PSS, against a guard of 40. When two of 20 died under load, the largest had 58 MiB, against a guard of 100, and 103,444 copies were back in 33 s.

## Older targets

These were **measured** over loopback at `82a2579`, which is older than the three sections above, on the same kind of machine. Where a section above has the same subject, its figure is the newer.
A figure with a bracket is the median of three runs, and the worst. A run is *contended* if the processors waited over 30 s in all for the host's other tenants. The checker found no broken promise.
[The journal](#on-loopback) has each run and its command, [lab.md](../docs/lab.md) and [bench.md](../docs/bench.md) give the rules, and [another entry](earlier-scale.md) has many machines.

| target | result | |
|---|---|---|
| get 4 KB: 1.5 times etcd's operations per CPU-second | 2.03 (1.90) | met |
| get-first 4 KB: 1.0 | 1.30 (1.29) | met |
| get 512 KB: 1.0 | 1.19 (1.17) | met |
| put 4 KB: 0.8 | 0.48 (0.47) | **missed** |
| put 512 KB: 4 | 1.36 (1.11) | **missed** |
| 60,000 reads and 8,000 writes a second on one machine | nearly a quarter | **missed** |
| a peer with 52,500 blocks: 100 MiB in a storm | 67 at most | met |
| storm at half of saturation: read p99 within 200 ms overall, for damaged blocks, and in the worst 10 s | 7.8 (17.7), 8.2 (16.0) and 13.2 (60.9) ms | met |
| the same within twice the calm p99 plus 10 ms | in every run | met |
| storm: redundancy back in 5 minutes | 94 s (103) | met |
| storm: 99% of writes to working cohorts saved | every write | met |
| the storm with 52,500 blocks a peer | a quiet run: 4.4, 5.2 and 6.5 ms, and redundancy back in 112 s. A contended one: 10.5, 12.5 and 35.3 ms, and 343 s. No miss in either | both bounds met; 5 minutes **missed** in the contended run |
| flood at half of saturation: both bounds; writes and repair finish | 6.0 ms; one run | met, at the rate delivered |
| paused members add no timeout | read p99 10 ms, write p99 44; one run | met |
| a hot block at twenty times its cohort's uplinks: 284 ms, and a new revision seen at once | p99 225 to 254 ms after the first 10 s, and none stale; one run | met with the cohort at 20 Mbit/s; 50 is only simulated |
| the same while the crowd arrives | 1,065 ms in the first 10 s | **missed** |
| past saturation: 80% of the peak, in bounded memory | at twice saturation 87 to 92%, and 39 MiB; contended | met by a busy client; **missed** by [many small ones](#overload) |
| past saturation: refuse early | before anything is sent, but only once a backlog has lasted a second or more | in part |

These were measured on **earlier commits**, on a few cores of a busy machine. The links say how. Since the first row was measured, the lab's router has
given each client a line of its own, which is easier, so figures with real packets cannot be compared with the baseline's. Large blocks' figures under the first row are less the transfer.

| target | result | |
|---|---|---|
| cold readers at 50 ms and 50 Mbit/s: 200 ms up to 64 KB, 368 ms for 1 MiB | [184 (184) and 344 (348)](calling-load.md#cold-readers); 20 peers on 4 cores, real packets. First large reads have [slowed since](#what-got-worse) | met then |
| the same with 0.5% loss: 200 ms | [170 and 168](calling-load.md#cold-readers); one run | met |
| the same through a storm | [128 to 191 up to 64 KB, and 114 to 182 above](calling-load.md#cold-readers), in five runs; 257 and 328 in one whose router stalled. See also [many machines](earlier-scale.md) | **missed** in one run of six |
| the same when readers fill one cohort's uplinks | [189, 430, 267](calling-load.md#cold-readers) for large blocks | **missed** in two runs of three |
| the same after every core was busy for 10 s | [two thirds of large reads late afterwards](calling-load.md#cold-readers); one run | **missed** |
| flood: ten times what the victims could check | [by datagram, p99 356 ms, 1,147, and a miss](strangers.md#a-siege); 30 to 75% of writes missed | **missed** |
| a peer with 52,500 blocks, idle: 40 MiB, and under 0.3% of a core | [35 MiB, and 0.16 to 0.24%](#an-idle-peer) | met on quiet cores |
| a slow member adds no timeout | [read p99 12 to 18 ms, write p99 43 to 135](racing-writers.md#rivals-and-silent-members); three runs | met |
| trade-offs, built and measured | [stripes against a relay](upload-once.md), and [cohort sizes](cohort-size.md) | the defaults stay |

The journal also has [bursts of large reads](calling-load.md#many-reads-at-once), [churn](churn.md), and where the cost of [a read](read-cost.md) and [a write](write-cost.md) goes.

## Before the merge, at `9e5e5842`

"Now" and "this release" mean that commit, which led to `e7d87ff6`.

### Three networks

    sudo unshare --net lanternlab run town --cores 32 --seed 641851 --json

These were **measured** on one 32-core AMD EPYC virtual machine that ran nothing else, though its host had other tenants. Sixty peers send real packets over [emulated lines](../docs/lab.md#three-networks).
A tenth of them lie or withhold, and after 12 s another tenth fall silent. The load is 90 reads and 12 writes a second, with Zipf keys, and goes on during repair. Each reader is new and has no route.

`9e5e5842` and `7df0df12` ran in turn, three times each, with the same fresh seeds. Times are in ms, from when the call was due.
A figure is the median of three valid runs, with the worst in brackets. Where only two were valid, both are given, and the chart has the worse. The journal has [each run](yardstick.md#the-runs-behind-earlier-figures).

- *Small* blocks have up to 64 KB, and *large* ones from 512 KB to 1 MiB. A block is *damaged* from when its cohort loses a holder until it is seen whole.
- A call that is refused, timed out or stale is *missed*, and *miss* marks a quantile that falls among those.
- The time for repair includes 40 s of waiting for the dead, where a public network waits ten minutes. Repair is *late*, and fails the run, if it has not ended when the scenario's time is up.
- A run is [*void*](../docs/lab.md#real-packets) if the emulator was itself late, and then gives no figures. `7df0df12` lacks that rule, so we applied it to the lateness that it reports.

#### `town`: 50 ms and 50 Mbit/s

The seeds were 641851 to 641853. **Two runs of this release were valid,** and one was void; all three of `7df0df12` were valid. The checker found no violation in any.

| | now | `7df0df12` | target | |
|---|---|---|---|---|
| small reads, p50 | 121 and 121 | 121 (122) | | |
| small reads, p99 | 186 and 207 | 211 (250) | 180 | **missed** |
| large reads, p50 | 174 and 178 | 195 (197) | | |
| large reads, p99 | 291 and 311 | 705 (713) | 250, and then 200 | **missed** |
| damaged blocks, p99 | 291 and 295 | 631 (705) | | |
| all reads, p99.9 | 365 and 422 | 860 (999) | | |
| reads missed | none | none | | |
| reads unconfirmed | 3.2% and 3.8% | 0.6% (1.8%) | no rise | **missed** |
| writes, p50 | 279 and 279 | 680 (696) | 350 | met |
| writes, p99 | 5,308 and miss | 1,770 (2,130) | | |
| writes missed | 0.6% and 2.4% | 0.1% (0.6%) | | |
| repair ended after, s | 55 and 110 | 63 (70) | | |

**More reads were unconfirmed and more writes missed than at `7df0df12`, and the slowest writes were slower.** We have not traced why. [An earlier commit of this release](yardstick.md#before-the-last-tuning), with other seeds, had no such tail of writes.

#### `home`: 20 Mbit/s and 1% loss

The seeds were 641861 to 641863. **Two runs of this release were valid,** and one was void; all three of `7df0df12` were valid. The checker found no violation in any.

| | now | `7df0df12` | target | |
|---|---|---|---|---|
| small reads, p50 | 164 and 170 | 195 (197) | | |
| small reads, p99 | 287 and 291 | miss (miss) | 350 | met |
| large reads, p50 | 475 and 504 | 1,835 (1,966) | | |
| large reads, p99 | 2,916 and 3,244 | miss | 1,100 | **missed** |
| damaged blocks, p99 | 2,818 and 3,211 | miss | | |
| all reads, p99.9 | 4,391 and 4,588 | miss | | |
| reads missed | none | 3.8% (4.9%) | none | met |
| reads unconfirmed | 2.5% and 4.2% | 2.2% (3.5%) | no rise | **missed** |
| writes, p50 | 975 and 1,147 | 2,458 (2,490) | 1,200 | met |
| writes, p99 | 6,160 and miss | miss (miss) | | |
| writes missed | 0.3% and 2.8% | 1.0% (4.4%) | | |
| repair ended after, s | late | late (late) | | |

**Both valid runs of this release failed, because repair was late.** So did `7df0df12` with the same two seeds, though it had fewer copies left to restore.

#### `world`: four regions and uneven lines

The seeds were 641871 to 641873. **Two runs of each commit were valid,** and one void. The checker found no violation in this release. In one run of `7df0df12`, four final reads were refused, which breaks the rule `survives`.

| | now | `7df0df12` | target | |
|---|---|---|---|---|
| small reads, p50 | 209 and 219 | 348 and 356 | | |
| small reads, p99 | 430 and 455 | 836 and 1,180 | 350 | **missed** |
| large reads, p50 | 356 and 373 | 565 and 565 | | |
| large reads, p99 | 959 and 1,081 | 3,637 and 4,391 | 1,000 | **missed** in one run |
| damaged blocks, p99 | 827 and 1,065 | 2,556 and 2,589 | | |
| all reads, p99.9 | 1,212 and 1,327 | 4,915 and 5,964 | | |
| reads missed | none | none | | |
| reads unconfirmed | 2.6% and 4.4% | 3.7% and 3.9% | no rise | **missed** in one run |
| writes, p50 | 1,049 and 1,425 | 2,687 and 2,720 | 1,000 | **missed** |
| writes, p99 | miss | miss | | |
| writes missed | 4.7% and 11.9% | 13.8% and 23.3% | 2.0% | **missed** |
| repair ended after, s | late | late | | |

**Every valid run of either commit failed, because repair was late.** It had not ended when the lab gave up.

### Processor time

    lanternlab bench --duration 2s --put-mib 256

This was **measured** after each of the runs of `town`, so the commits took turns. [It uses](../docs/bench.md) loopback, seven copies and fsync, and counts every process, the clients too. No call missed.
The gain is in operations per CPU-second, as a multiple of those of `7df0df12`. No emulator takes part, so all three runs count. The host was busiest during the one that gave all of this release's worst figures.

| | CPU-ms a call, now | `7df0df12` | gain | target | | calls a second, now | `7df0df12` |
|---|---|---|---|---|---|---|---|
| get 4 KB | 0.86 (1.39) | 0.81 (0.88) | 0.94 | 2 | **missed** | 22,341 (8,262) | 23,812 (21,622) |
| get 512 KB | 3.54 (4.06) | 3.64 (3.90) | 1.03 | 3 | **missed** | 4,570 (3,339) | 5,043 (4,600) |
| get-first 4 KB | 1.30 (2.23) | 1.12 (1.21) | 0.86 | | | 11,759 (4,798) | 12,962 (12,514) |
| get-first 512 KB | 3.85 (4.50) | 4.29 (4.39) | 1.12 | | | 3,897 (2,981) | 4,238 (3,612) |
| put 4 KB | 8.40 (13.4) | 6.54 (6.98) | **0.78** | 2 | **missed** | 2,756 (957) | 3,735 (3,412) |
| put 512 KB | 34.4 (136) | 53.3 (53.5) | 1.55 | 3 | **missed** | 520 (122) | 301 (252) |

**A small write takes 28% more processor time than it did.** [Signed acknowledgements](certificates.md#cost) are [the main cause](write-cost.md#a-third-try).
