# What the fixes cost in speed

Each file in [bugs](bugs) says what its own fix cost. This page measures them together: *before* is `b1b6fac`, and *after* is `46d46f2`. Later fixes, such as [transport-130](bugs/transport-130.md) and [repair-122](bugs/repair-122.md), are not measured.

**On loopback, a large read takes up to a tenth more processor time, and other calls about what they did. In `town`, the median read takes a twentieth longer, and the slowest large reads a tenth.
In `home`, the median read takes about a third longer, and in one run 6.6% of the reads failed, where at most 0.7% did before.** The checker found no violation in any run, and the lab passed them all.

The two commits took turns on a 32-core AMD EPYC virtual machine that ran nothing else, with seeds 1, 2 and 3. Its host had other tenants.
It kept the processors waiting for 31, 5 and 4 s in the runs before, and for 1, 4 and 6 s in those after. So the first run before is somewhat contended, and the others are quiet.
With three runs, these differences are rough: of the figures for processor time on loopback, none has a range wholly outside the one before.

In each run **these three lines ran side by side**, on separate cores but with one disk and one memory. The two loads of [racing writers](#disk-use-with-racing-writers) followed the storm, on its cores.

    sudo taskset -c 0-7 unshare --net lanternlab run town --cores 7 --seed $seed
    sudo taskset -c 8-11 unshare --net lanternlab run home --cores 2 --seed $seed
    taskset -c 12-31 sh -c "lanternlab bench --duration 2s --put-mib 256; lanternlab run docs/scenarios/storm.toml --cores 3 --seed $seed"

The tables give every run, in the order of the seeds. Times are in ms unless they say otherwise, and *miss* marks a quantile that falls among the calls that failed.

## On loopback

| | calls a second, before | after | CPU-ms a call, before | after | p99, before | after |
|---|---|---|---|---|---|---|
| get 4 KB | 23,090; 23,837; 24,775 | 25,044; 24,303; 26,543 | 0.67, 0.67, 0.64 | 0.64, 0.66, 0.61 | 10, 9.9, 9.6 | 8.8, 9.9, 8.7 |
| get-first 4 KB | 8,693; 10,673; 10,809 | 11,071; 10,059; 11,677 | 1.25, 1.05, 1.08 | 1.01, 1.10, 1.15 | 20, 19, 18 | 16, 19, 14 |
| get 512 KB | 4,872; 5,790; 5,551 | 5,380; 5,140; 5,004 | 2.99, 2.76, 2.81 | 2.94, 3.10, 3.15 | 28, 22, 23 | 23, 24, 24 |
| get-first 512 KB | 4,125; 4,725; 4,533 | 4,680; 4,621; 4,364 | 3.44, 3.25, 3.33 | 3.33, 3.45, 3.60 | 34, 26, 29 | 26, 28, 29 |
| put 4 KB | 2,798; 3,194; 3,105 | 3,206; 2,912; 3,036 | 6.02, 5.49, 5.63 | 5.51, 6.04, 5.81 | 41, 36, 36 | 33, 36, 35 |
| put 512 KB | 214; 256; 289 | 240; 243; 248 | 73, 43, 44 | 44, 44, 44 | 573, 260, 266 | 279; **1,024**; 283 |

No call missed. By the medians, a large read takes 10% more processor time, a large first read 4% more, and a write 1 to 3% more. We have not traced that.

## With liars and deaths

| `town`, 23 peers | before | after |
|---|---|---|
| median read | 168, 170, 168 | 174, 176, 178 |
| read p99, up to 64 KB | 219, 223, 213 | 211, 217, 236 |
| read p99, larger | 598, 696, 606 | 664, 655, 737 |
| reads missed, of 2,486 to 3,597 | none | none |
| median write | 647, 680, 631 | 672, 680, 655 |
| write p99 | 1,638; 1,917; 1,606 | 1,573; 1,868; 1,589 |
| writes missed, of 361 to 540 | none | none |
| repair ended after, s | 58, **95**, 53 | 59, 53, 53 |
| the delay line's own lateness, p99 | 4, 3, 3 | 3, 2, 3 |

[faults-3](bugs/faults-3.md) traces the slowest reads in `town`.

| the storm on loopback, 28 peers | before | after |
|---|---|---|
| read p99 | 5.7, 5.0, 5.5 | 5.3, 6.1, 5.6 |
| the same in the worst 10 s | 7.1, 6.5, 7.0 | 6.9, 7.9, 7.4 |
| write p99 | 11, 10, 11 | 9.5, 13, 11 |
| calls missed | none | none |
| 28,000 to 30,000 copies were back after, s | 10.3, 10.3, 10.4 | 10.4, 11.5, 11.0 |

## `home`

| `home`, 15 peers | before | after |
|---|---|---|
| median read | 442, 381, 377 | 438, **504, 582** |
| read p99, up to 64 KB | 5,833; 446; 6,160 | 307; 393; 414 |
| read p99, larger | miss; 9,699; 7,406 | 7,995; 7,143; miss |
| reads missed, of 2,329 to 2,343 | 16, 10, 5 | 3, 0, **155** |
| median write | 2,327; 2,523; 2,425 | 1,999; 1,950; 2,163 |
| writes missed, of 296 to 318 | 4, 0, 1 | none |
| repair ended after, s | 104, 101, 117 | 101, 107, 117 |
| every seat was whole after the load, s | 12, 12, 26 | 21, 16, 26 |
| the delay line's own lateness, p99 | 8, 4, 4 | 3, 5, 11 |

Of the 155 reads that missed, 151 were of large blocks, and 153 were refused because nobody served their bytes in time. The host was quiet in that run, and we did not keep its history. Later runs of that seed missed 39 to 84 reads, in a burst that fills every line, which caches then make worse ([transport-181](bugs/transport-181.md)).
`TestReadsAtHomeRarelyMiss` plays the same scenario with its own seed and allows one read in forty, which is 58; this run would have failed it.
The worst run of `b1b6fac` that this page records missed 57. Three runs cannot tell whether such bursts have become commoner or larger.
Writes are quicker with every seed, and so are the slowest small reads. Repair is slow at both commits ([transport-61](bugs/transport-61.md)).

## Disk use with racing writers

Since [repair-20](bugs/repair-20.md), a member keeps an attempt that lost a race until its block is pruned. To look for that, seven honest peers on loopback took 150 unconditional writes of 64 KB a second for 10 s, through eight sets of connections.
The writes went all to one block, and then, on a new network, evenly to 300. The table gives the median peer's folder as the load ended.

| | proven revisions, at both commits | MiB, before | after |
|---|---|---|---|
| one block | 1,520; 1,552; 1,481 | 96.9, 98.9, 94.3 | 96.8, 98.8, 94.4 |
| 300 blocks | 1,819; 1,851; 1,780 | 116, 118, 114 | 116, 118, 114 |

Every write was saved, and a revision took 65 KB with races or without. So these races left no second copy of any bytes.
The median peer after the storm had 67 to 68 MiB at both commits.

No write there was given up, as the loser of two conditional writes is. So we also had four clients race to write 64,000 bytes to one block, all on the same condition, on loopback with seven honest peers and one steward.
They raced 100 times in each of three terms, and a restart of one peer ended each term. *After* is here `bc8f416` with [repair-150](bugs/repair-150.md). Each commit had one run, and the two ran side by side on three cores.
In both, 300 writes were saved and 900 were told of a conflict. The table gives the median peer's store.

| | lost races kept, before | after | KiB, before | after |
|---|---|---|---|---|
| 100 races | 9 | 7 | 7,002 | 6,881 |
| a new term | 9 | 11 | 7,035 | 7,164 |
| 200 races, and a new term | 15 | 27 | 13,811 | 14,568 |
| 300 races, and a new term | 25 | 41 | 20,848 | 21,846 |
| another term, with no writes | 25 | 41 | 20,848 | 21,846 |
| twelve minutes later | expired | 41 | 20,848 | 21,846 |
| 15 s after a prune | 0 | 0 | 261 | 259 |
| another term | 0 | 0 | 259 | 259 |

**A member kept about one lost race in 22, and those were an eighth of what it had for the block.** Most losers heard of the conflict before they had proposed. Inheriting brought each member about four more for every 100 races, once; further terms brought none, and a prune undid it all.
At `b1b6fac` the lost races expire after ten minutes. We did not see that in the copies that we counted in, since an expiry is not logged, and the files stayed as large, since compaction waits until half of one is garbage.
On lines with more delay, more losers will have proposed. We did not measure that. At the very worst, every attempt that loses takes its size and 2 KB at every member until its block is pruned.

## Earlier measurements

We measured `abba412` against `b1b6fac` in the same way. The host kept the processors waiting for 214, 6 and 29 s in the runs of `b1b6fac`, and for 110, 17 and 1,087 s in those of `abba412`, whose third run was thus badly contended.

| | `b1b6fac` | `abba412` |
|---|---|---|
| get 512 KB, CPU-ms a call | 3.4, 2.8, 3.0 | 3.7, 3.3, 5.1 |
| put 4 KB, CPU-ms a call | 6.8, 5.6, 5.7 | 6.5, 6.1, 6.3 |
| the storm, read p99 | 6.5, 5.8, 5.6 | 6.1, 6.3, 35 |
| `town`, read p99, up to 64 KB | 295, 213, 223 | 209; 203; 1,311 |
| `town`, read p99, larger | 786, 414, 729 | 647; 647; 2,589 |
| `town`, writes missed | none | 8, 0, 0 |
| `home`, median read | 447, 373, 455 | 549, 467, 868 |
| `home`, reads missed | 2, 0, 57 | 12, 0, 4 |
| `home`, writes missed | 6, 0, 0 | 1, 0, 19 |
| `home`, repair ended after, s | 107, 85, 104 | 130, 96, 108 |

The eight writes in `town` were refused, with nothing written, because too few members could take part. We did not keep that run's history, but one of two later runs with seed 1 missed eight writes too, of which one had an unknown outcome.
All eight were to one cohort that had drawn all three of the dead peers, and were begun in the 13 s after the deaths. Four members cannot sign, so that is no bug. About every second run should have such a cohort (calculated), since the seed chooses the dead and not the seats.

We measured `b98d5bb` against `b1b6fac` too, three times each, with the bench running alone. Small calls cost what they had, and a large read took a sixth more processor time.
In `town`, the p99 of large reads was 844, 721 and 860 against 500, 573 and 655; without the deaths it was 819, 762 and 455 against 557, 520 and 496. `b1b6fac` itself has now given 414 to 786, so we cannot say how much of that growth was real, or how much of it is gone.
In `home`, on a busy machine, two runs missed 93 and 241 reads of 2,329, where one of `b1b6fac` missed 1. That was [transport-27](bugs/transport-27.md), and then [transport-29](bugs/transport-29.md).

We did not measure `world`, `town` without deaths, the comparison with etcd, or anything on several machines again.
