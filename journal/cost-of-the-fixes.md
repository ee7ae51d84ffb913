# What the fixes cost in speed

Each file in [bugs](bugs) says what its own fix cost. This page measures them together: *before* is `b1b6fac`, and *after* is `abba412`. Later fixes, such as [transport-63](bugs/transport-63.md) and [transport-64](bugs/transport-64.md), are not measured.

**On loopback, a large read takes about a fifth more processor time, and a write or a first small read about a tenth more. In `home`, the median read takes about a quarter longer.**
In `town`, reads were about as fast as before in two runs, and far slower in the contended third. The checker found no violation in any run.

The two commits took turns on a 32-core AMD EPYC virtual machine that ran nothing else, with seeds 1, 2 and 3. Its host had other tenants.
It kept the processors waiting for 214, 6 and 29 s in the runs before, and for 110, 17 and 1,087 s in those after. So **the third run after is badly contended**, both first runs are somewhat so, and seed 2 is the fairest pair.
With three such runs, these differences are rough: of the figures for processor time on loopback, none has a range wholly outside the one before.

In each run **these three lines ran side by side**, on separate cores but with one disk and one memory:

    sudo taskset -c 0-7 unshare --net lanternlab run town --cores 7 --seed $seed
    sudo taskset -c 8-11 unshare --net lanternlab run home --cores 2 --seed $seed
    taskset -c 12-31 sh -c "lanternlab bench --duration 2s --put-mib 256; lanternlab run docs/scenarios/storm.toml --cores 3 --seed $seed"

The tables give every run, in the order of the seeds. Times are in ms unless they say otherwise, and *miss* marks a quantile that falls among the calls that failed.

## On loopback

| | calls a second, before | after | CPU-ms a call, before | after | p99, before | after |
|---|---|---|---|---|---|---|
| get 4 KB | 9,941; 24,777; 22,171 | 19,582; 24,889; 20,549 | 0.98, 0.64, 0.70 | 0.73, 0.65, 0.71 | 28, 9.7, 11 | 12, 9.7, 12 |
| get-first 4 KB | 4,242; 10,772; 9,912 | 6,899; 10,425; 7,883 | 1.82, 1.08, 1.16 | 1.31, 1.18, 1.32 | 42, 18, 19 | 26, 16, 21 |
| get 512 KB | 3,482; 5,510; 4,971 | 3,408; 4,734; 1,638 | 3.4, 2.8, 3.0 | 3.7, 3.3, 5.1 | 41, 24, 25 | 39, 26, 115 |
| get-first 512 KB | 2,611; 4,575; 4,251 | 2,918; 4,106; 1,253 | 4.1, 3.3, 3.5 | 4.2, 3.8, 6.2 | 58, 27, 31 | 50, 32, 133 |
| put 4 KB | 1,934; 3,142; 3,038 | 2,572; 2,892; 2,721 | 6.8, 5.6, 5.7 | 6.5, 6.1, 6.3 | 57, 34, 37 | 44, 37, 39 |
| put 512 KB | 192; 373; 243 | 227; 363; 199 | 80, 42, 45 | 50, 47, 55 | 623, 215, 295 | 328, 307, 1,147 |

No call missed. By the medians, a large read takes 18 to 21% more processor time, and with seed 2 it takes 14 to 15% more. We have not traced that.

## With liars and deaths

| `town`, 23 peers | before | after |
|---|---|---|
| median read | 180, 158, 174 | 168, 172, 215 |
| read p99, up to 64 KB | 295, 213, 223 | 209, 203, **1,311** |
| read p99, larger | 786, 414, 729 | 647, 647, **2,589** |
| reads missed, of 2,486 to 2,722 | none | none |
| median write | 713, 647, 598 | 696, 655, 926 |
| write p99 | 1,884; 1,720; 1,573 | miss; 1,573; 3,965 |
| writes missed, of 361 to 404 | none | **8**, 0, 0 |
| repair ended after, s | 60, 61, 56 | 50, 66, 56 |
| the delay line's own lateness, p99 | 17, 3, 3 | 6, 2, 360 |

The eight writes were refused, with nothing written, because too few members could take part. We did not keep that run's history, but one of two later runs with seed 1 missed eight writes too, of which one had an unknown outcome.
All eight were to one cohort that had drawn all three of the dead peers, and were begun in the 13 s after the deaths. Four members cannot sign, so that is no bug. About every second run should have such a cohort (calculated), since the seed chooses the dead and not the seats.
[faults-3](bugs/faults-3.md) traces the slowest reads in `town`.

| the storm on loopback, 28 peers | before | after |
|---|---|---|
| read p99 | 6.5, 5.8, 5.6 | 6.1, 6.3, 35 |
| the same in the worst 10 s | 8.1, 8.1, 7.0 | 7.5, 7.4, 47 |
| write p99 | 13, 11, 12 | 12, 15, 133 |
| calls missed | none | none |
| 28,000 to 30,000 copies were back after, s | 11, 10, 10 | 11, 11, 21 |

## `home`

| `home`, 15 peers | before | after |
|---|---|---|
| median read | 447, 373, 455 | **549, 467, 868** |
| read p99, up to 64 KB | 1,114; 451; 5,243 | 360; 377; 1,491 |
| read p99, larger | 6,226; 3,998; miss | 9,830; 6,816; 8,389 |
| reads missed, of 2,229 to 2,343 | 2, 0, 57 | 12, 0, 4 |
| median write | 2,884; 2,327; 2,523 | 2,097; 2,163; 3,572 |
| writes missed, of 288 to 318 | 6, 0, 0 | 1, 0, **19** |
| repair ended after, s | 107, 85, 104 | 130, 96, 108 |
| every seat was whole after the load, s | 16, 30, 20 | **46**, 23, 19 |
| the delay line's own lateness, p99 | 45, 4, 9 | 9, 5, 336 |

With every seed, the median read is slower and repair ends later ([transport-61](bugs/transport-61.md)). Every read that missed was of a large block. The 57 and the 12 were refused because nobody served their bytes in time.
The lab passed every run. It allows 30 s after the load, and more only for the seats of a liar that was evicted late.

## An earlier measurement

We measured `b98d5bb` against `b1b6fac` too, three times each, with the bench running alone. Small calls cost what they had, and a large read took a sixth more processor time.
In `town`, the p99 of large reads was 844, 721 and 860 against 500, 573 and 655; without the deaths it was 819, 762 and 455 against 557, 520 and 496. `b1b6fac` itself has now given 414 to 786, so we cannot say how much of that growth was real, or how much of it is gone.
In `home`, on a busy machine, two runs missed 93 and 241 reads of 2,329, where one of `b1b6fac` missed 1. That was [transport-27](bugs/transport-27.md), and then [transport-29](bugs/transport-29.md).

We did not measure `world`, `town` without deaths, the comparison with etcd, or anything on several machines again.
