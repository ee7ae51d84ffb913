# What the fixes cost in speed

Each file in [bugs](bugs) says what its own fix cost. This page measures them together: *before* is `b1b6fac`, and *after* is `3557a57`, unless a section names another commit. What has changed since `7df0df12` is measured in [docs/performance.md](../docs/performance.md).

**On loopback, a large read takes about a tenth more processor time, a small write 8% more, and a small read what it did. In `town`, the median read takes as long as before, and the slowest small reads a fifth longer.
In `home`, the median read takes a quarter longer, and up to 3.4% of the reads failed, where up to 1.8% did before.** The checker found no violation in any run, and the lab passed them all.

The two commits took turns on a 32-core AMD EPYC virtual machine that ran nothing else, with seeds 1, 2 and 3. Its host had other tenants.
It kept the processors waiting for 108, 20 and 38 s in the runs before, and for 43, 16 and 242 s in those after. So only the pair with seed 2 is quiet. The other four runs are contended, and the third run after is the most so.
With three runs, these differences are rough: of the figures for processor time on loopback, only those of large reads have a range wholly outside the one before.

In each run **these three lines ran side by side**, on separate cores but with one disk and one memory.

    sudo taskset -c 0-7 unshare --net lanternlab run town --cores 7 --seed $seed
    sudo taskset -c 8-11 unshare --net lanternlab run home --cores 2 --seed $seed
    taskset -c 12-31 sh -c "lanternlab bench --duration 2s --put-mib 256; lanternlab run docs/scenarios/storm.toml --cores 3 --seed $seed"

The tables give every run, in the order of the seeds. Times are in ms unless they say otherwise, and *miss* marks a quantile that falls among the calls that failed.

## On loopback

| | calls a second, before | after | CPU-ms a call, before | after | p99, before | after |
|---|---|---|---|---|---|---|
| get 4 KB | 21,885; 23,439; 23,256 | 23,870; 22,270; 16,209 | 0.70, 0.67, 0.63 | 0.65, 0.67, 0.81 | 10, 9.6, 11 | 9.9, 10, 15 |
| get-first 4 KB | 8,422; 9,789; 8,292 | 8,928; 8,724; 5,580 | 1.19, 1.18, 1.33 | 1.17, 1.14, 1.64 | 24, 17, 20 | 23, 22, 30 |
| get 512 KB | 4,549; 5,091; 4,448 | 4,388; 4,527; 3,341 | 3.10, 2.85, 3.15 | **3.31, 3.30, 3.81** | 29, 25, 29 | 28, 28, 42 |
| get-first 512 KB | 3,875; 4,265; 4,086 | 3,743; 3,912; 2,154 | 3.56, 3.31, 3.46 | **3.81, 3.78, 4.94** | 34, 31, 33 | 37, 34, 65 |
| put 4 KB | 2,994; 2,895; 2,786 | 2,974; 2,717; 2,597 | 5.79, 5.91, 6.04 | 5.89, 6.36, 6.37 | 36, 37, 39 | 36, 39, 41 |
| put 512 KB | 147; 243; 288 | 229; 271; 140 | 85, 46, 52 | 45, 48, 71 | 918, 299, 385 | **1,040; 1,040**; 549 |

No call missed. By the medians, a large read takes 7% more processor time, a large first read 10% more, and a small write 8% more. In the quiet pair, those are 16%, 14% and 8%.
The p99 of large writes was over a second in two runs, of which one was quiet. It was so in one run of `46d46f2` too, and `b1b6fac` reached 918 in a contended run. We have traced none of this.

## With liars and deaths

| `town`, 23 peers | before | after |
|---|---|---|
| median read | 174, 172, 174 | 160, 170, 176 |
| read p99, up to 64 KB | 193, 238, 186 | 233, 233, 229 |
| read p99, larger | 557, 680, 590 | 557, 557, 705 |
| reads missed, of 2,486 to 2,685 | none | none |
| median write | 688, 672, 631 | 705, 664, 639 |
| write p99 | 1,475; 1,688; 1,786 | 1,835; 1,950; 1,769 |
| writes missed, of 361 to 400 | none | **2**, 0, 0 |
| repair ended after, s | 53, 60, 52 | 64, 59, 55 |
| the delay line's own lateness, p99 | 5, 3, 3 | 4, 3, 13 |

[faults-3](bugs/faults-3.md) traces the slowest reads in `town`. For small reads, `b1b6fac` gave 213 to 223 when we [last measured it](#earlier-measurements), so some of that fifth may be chance.
The two writes were refused, with nothing written, because too few members could take part. We did not keep that run's history, but the same seed has [done so before](#earlier-measurements), when one cohort drew all three of the dead.

| the storm on loopback, 28 peers | before | after |
|---|---|---|
| read p99 | 7.1, 5.7, 6.1 | 6.4, 6.1, 7.3 |
| the same in the worst 10 s | 8.8, 7.0, 7.5 | 8.3, 7.7, 9.1 |
| write p99 | 16, 11, 12 | 15, 14, **29** |
| calls missed | none | none |
| 28,000 to 29,500 copies were back after, s | 11.0, 10.4, 10.9 | 12.0, 11.0, 12.6 |

## `home`

| `home`, 15 peers | before | after |
|---|---|---|
| median read | 418, 393, 451 | **541, 430, 524** |
| read p99, up to 64 KB | 496; 532; 3,473 | 467; 430; 381 |
| read p99, larger | 8,061; 4,719; miss | miss; 5,505; miss |
| reads missed, of 2,020 to 2,343 | 3, 0, 42 | **30**, 0, **80** |
| median write | 2,490; 2,392; 2,425 | 1,999; 2,032; 2,032 |
| writes missed, of 272 to 318 | 0, 1, 0 | 0, 1, 0 |
| repair ended after, s | 77, 102, 107 | 113, 122, 107 |
| every seat was whole after the load, s | 25, 27, 23 | 21, 32, 36 |
| the delay line's own lateness, p99 | 12, 4, 6 | 7, 5, 20 |

All but two of the reads that missed were of large blocks, and every one was refused because nobody served its bytes in time. Seed 3 has a burst that fills every line, which caches then make worse ([transport-181](bugs/transport-181.md)). We did not trace the 30 with seed 1.
`TestReadsAtHomeRarelyMiss` plays the same scenario with seed 2 and allows one read in forty, which is 58; the run that missed 80 would have failed it.
With seed 3, the runs of `b1b6fac` on this page missed 42, 5 and 57, and those of later commits 80, 155 and 4. So such bursts may have become larger, but these runs are too few to tell.
Writes are quicker with every seed, and so are the slowest small reads. Repair is slow at both commits ([transport-61](bugs/transport-61.md)), and here it was slower after with two of the seeds.

## Disk use with racing writers

Since [repair-20](bugs/repair-20.md), a member keeps an attempt that lost a race until its block is pruned. To look for that, seven honest peers on loopback took 150 unconditional writes of 64 KB a second for 10 s, through eight sets of connections.
*After* is here `46d46f2`. These loads followed the storm, on its cores, when we [measured that commit](#earlier-measurements), and we have not repeated them.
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

We measured `46d46f2` against `b1b6fac` in the same way, on a quieter host. It kept the processors waiting for 31, 5 and 4 s in the runs of `b1b6fac`, and for 1, 4 and 6 s in those of `46d46f2`.

| | `b1b6fac` | `46d46f2` |
|---|---|---|
| get 512 KB, CPU-ms a call | 2.99, 2.76, 2.81 | 2.94, 3.10, 3.15 |
| get-first 512 KB, CPU-ms a call | 3.44, 3.25, 3.33 | 3.33, 3.45, 3.60 |
| put 4 KB, CPU-ms a call | 6.02, 5.49, 5.63 | 5.51, 6.04, 5.81 |
| put 512 KB, p99 | 573, 260, 266 | 279; 1,024; 283 |
| the storm, read p99 | 5.7, 5.0, 5.5 | 5.3, 6.1, 5.6 |
| the storm, copies were back after, s | 10.3, 10.3, 10.4 | 10.4, 11.5, 11.0 |
| `town`, median read | 168, 170, 168 | 174, 176, 178 |
| `town`, read p99, up to 64 KB | 219, 223, 213 | 211, 217, 236 |
| `town`, read p99, larger | 598, 696, 606 | 664, 655, 737 |
| `town`, repair ended after, s | 58, 95, 53 | 59, 53, 53 |
| `home`, median read | 442, 381, 377 | 438, 504, 582 |
| `home`, reads missed | 16, 10, 5 | 3, 0, **155** |
| `home`, writes missed | 4, 0, 1 | none |
| `home`, repair ended after, s | 104, 101, 117 | 101, 107, 117 |

The 155 were 6.6% of that run's reads, and the host was quiet. Later runs of that seed missed 39 to 84, which led us to [transport-181](bugs/transport-181.md).

We measured `abba412` against `b1b6fac` in that way too. The host kept the processors waiting for 214, 6 and 29 s in the runs of `b1b6fac`, and for 110, 17 and 1,087 s in those of `abba412`, whose third run was thus badly contended.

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

## The last fixes

We measured `9796147` against `0eb5235`, alternately, three times each, on an idle machine with 32 cores. The calls are from `lanternlab bench --ops put,get --duration 2s --put-mib 256`, and each `add` ran against `lanternpost up`, with its files in memory.

| | `0eb5235` | `9796147` |
|---|---|---|
| put 4 KB, CPU-ms a call | 6.9, 6.8, 6.8 | 6.7, 6.5, 6.7 |
| get 4 KB, CPU-ms a call | 0.81, 0.81, 0.77 | 0.83, 0.87, 0.69 |
| put 512 KB, CPU-ms a call | 55, 55, 52 | 51, 55, 52 |
| get 512 KB, CPU-ms a call | 3.9, 3.7, 3.6 | 3.8, 3.6, 3.5 |
| `add` of 1 GiB, s | 6.3, 4.1, 4.0 | 5.3, 4.8, 4.9 |
| the same again, s | 2.6, 2.6, 2.3 | 3.3, 3.1, 3.2 |
| `add` of Go's source tree, s | 0.99, 0.91, 0.90 | 1.16, 1.05, 1.07 |
| the same again, s | 0.76, 0.77, 0.75 | 0.94, 0.91, 0.93 |

Calls cost what they did. `add` takes about a fifth longer, since it [reads each file twice](bugs/archive-172.md); from a slow disk, a file that does not fit in memory will take twice as long to read. We did not run `town`, `home` or the storm again.

The fixes after `a83e3f59` were not measured. None changes a message or the format of an existing file. [stewards-120](bugs/stewards-120.md) to [122](bugs/stewards-122.md) change what the ledger decides, still under version 4 of its rules, so stewards of earlier commits of that version must be upgraded together.
A steward's folder has one more file, and one that cannot save the marks [grants no lease](bugs/stewards-130.md). `move` has [a second seal](bugs/archive-221.md) for its copies, and needs `--accept-gap` [in a new network that has lost terms](bugs/archive-233.md).

## Levels, certificates and the limit on reads

We measured `71a67e56` against `7df0df12`, alternately, on an idle machine with 32 cores, with seeds 81401 to 81403. Each run was `lanternlab run town --cores 32`, and then `lanternlab bench --ops put,get --duration 2s --put-mib 256`.
The host kept the processors waiting for 112 s in the first run of `71a67e56`, and for under 10 in the others. No run was void, no read missed, and there was no violation.

| ms, unless it says otherwise | `7df0df12` | `71a67e56` |
|---|---|---|
| read p99, up to 64 KB | 217, 236, 233 | 221, 207, 223 |
| read p99, larger | 606, 647, 762 | 647, 672, 664 |
| read p99, damaged blocks | 504, 377, 819 | 631, 721, 729 |
| read p99.9 | 893; 901; 1,032 | 885, 983, 901 |
| unconfirmed reads, % | 0.7, 1.5, 4.0 | 0.5, 0.8, 1.4 |
| median write | 688, 680, 680 | 680, 696, 680 |
| writes missed | 0, 0, 5 | 0, 1, 4 |
| repair ended after, s | 57, 64, 70 | 56, **109**, 71 |
| the delay line's own lateness, p99 | 3.5, 3.8, 3.4 | 4.3, 3.3, 3.3 |
| get 4 KB, CPU-ms a call | 0.79, 0.82, 0.77 | 0.84, 0.75, 0.76 |
| get 512 KB, CPU-ms a call | 3.83, 3.78, 3.52 | 3.67, 3.54, 3.67 |
| put 4 KB, CPU-ms a call | 6.79, 6.60, 6.35 | **8.58, 8.45, 8.31** |
| put 512 KB, CPU-ms a call | 52, 54, 54 | 63, 54, 53 |

**A small write takes 28% more processor time.** [Certificates](certificates.md#cost) are the likely cause, though on four cores they cost 11%; we did not profile it.
Three runs show no change in reads. Those of damaged blocks were slower in two pairs, but within the range before. We did not trace the repair that took 109 s.

## The fixes after `df229703`

**Three runs show no cost, but they are too noisy to rule one out.** Seven of the eight medians of `01f10311` lie within the range of `df229703`. The other, CPU for a 4 KB put, is just below it.

`df229703` (before) and `01f10311` (after, 66 commits later) were measured in turn on 9 January 2027, three times each with no warm-up, on a virtual machine with 32 AMD EPYC cores that ran nothing else.

    apt-get update && apt-get install -y jq iproute2
    go build -o lanternlab ./cmd/lanternlab
    ./lanternlab bench --ops put,get --sizes 4096,524288 --duration 4s --json |
      jq -c '.[] | {op,size,ops_per_s,cpu_ms_per_op,count,misses,seconds}'

Each figure is the median, with the worst run in brackets. No call missed.

| | `df229703` | `01f10311` | change of the median | range of `df229703` |
|---|---|---|---|---|
| put 4 KB, ops/s | 2,376 (1,964) | 2,635 (1,976) | +11% | 1,964 to 2,703 |
| put 4 KB, CPU ms/op | 9.09 (9.97) | 8.99 (9.84) | -1% | 9.07 to 9.97 |
| get 4 KB, ops/s | 19,659 (18,161) | 20,634 (18,050) | +5% | 18,161 to 25,952 |
| get 4 KB, CPU ms/op | 0.773 (0.860) | 0.833 (0.837) | +8% | 0.762 to 0.860 |
| put 512 KB, ops/s | 341 (298) | 340 (278) | 0% | 298 to 479 |
| put 512 KB, CPU ms/op | 59.0 (73.0) | 61.2 (65.2) | +4% | 50.9 to 73.0 |
| get 512 KB, ops/s | 4,945 (3,622) | 4,076 (3,566) | -18% | 3,622 to 5,125 |
| get 512 KB, CPU ms/op | 3.78 (4.34) | 4.11 (4.52) | +9% | 3.49 to 4.34 |

- **The host was contended.** In a run of about 23 s, the cores together waited 3 to 102 s for the host's. The runs of `df229703` alone differ by 10% to 61%, depending on the figure.
- **Large gets moved most for the worse.** But the two commits' best runs (5,125 and 5,120 ops/s) are alike, and so are their worst.
- **`town` was not run.** Six runs of up to about five minutes each did not fit the time. So these figures cover loopback only, and say nothing of repair or of latency on slow links.

### In `town`

`df229703` and `fb212bf2` were measured in turn on the same kind of machine, with seeds 91401 to 91403. Each run was `unshare --net ./lanternlab run town --cores 32 --seed N --json`, and then the benchmark above.
The host kept the cores waiting for 1,451, 181 and 2 s in the runs of `df229703`, and for 42, 252 and 4 s in the others. The first was void for that, since its delay line was 55 ms late. No read missed in the other five, and none of the six had a violation.

| ms, unless it says otherwise | `df229703` | `fb212bf2` |
|---|---|---|
| read p99, up to 64 KB | void, 233, 229 | 225, 227, 217 |
| read p99, larger | void, 696, 655 | 647, 762, 639 |
| read p99, damaged blocks | void, 762, 385 | 680, 836, 672 |
| median write | void, 696, 672 | 696, 688, 705 |
| writes missed | void, 2, 1 | 3, 1, 4 |
| repair ended after, s | void, 83, 70 | **96**, 73, **106** |
| copies to repair | void, 244, 262 | 319, 238, 282 |
| get 4 KB, CPU-ms a call | 0.69, 0.89, 0.72 | 0.81, 0.75, 0.75 |
| get 512 KB, CPU-ms a call | 3.67, 4.72, 3.62 | 3.65, 3.75, 3.54 |
| put 4 KB, CPU-ms a call | 9.3, 10.6, 8.6 | 9.0, 9.7, 8.6 |
| put 512 KB, CPU-ms a call | 56, 82, 53 | 56, 55, 52 |

Calls show no cost. **Repair may be slower:** two runs took longer than either of `df229703`, with more copies to repair. A run of 109 s was seen before these fixes too, and none of the three was traced.

### At the end of the fixes

`df229703` and `8b4ebbac` were measured in the same way, with seeds 91501 to 91503. The host kept the cores waiting for 3 to 33 s in a run. No read missed, and no run had a violation. Later commits add syncs to repair ([repair-1090](bugs/repair-1090.md)), which were not measured.

| ms, unless it says otherwise | `df229703` | `8b4ebbac` |
|---|---|---|
| read p99, up to 64 KB | 227, 248, 221 | **332**, 256, 254 |
| read p99, larger | 680, 647, 1,950 | 934, 664, 631 |
| read p99, damaged blocks | 672, 713, 2,064 | 942, 672, 397 |
| median write | 696, 688, 737 | 721, 688, 688 |
| writes missed | 0, 0, 40 | 6, 2, 0 |
| repair ended after, s | 67, 105, 71 | **131**, 65, 77 |
| copies to repair | 342, 284, 312 | 321, 299, 233 |
| get 4 KB, thousand calls a second | 25.8, 28.3, 27.6 | 26.1, 26.8, 26.0 |
| get 512 KB, calls a second | 4,991, 5,306, 5,262 | 4,836, 5,063, 4,843 |
| put 4 KB, calls a second | 2,763, 2,887, 2,959 | 2,834, 2,798, 2,713 |
| put 512 KB, calls a second | 319, 362, 375 | 432, 349, 301 |
| get 4 KB, CPU-ms a call | 0.77, 0.71, 0.72 | 0.77, 0.76, 0.75 |
| get 512 KB, CPU-ms a call | 3.69, 3.47, 3.50 | 3.83, 3.60, 3.76 |
| put 4 KB, CPU-ms a call | 8.8, 8.7, 8.5 | 8.9, 8.9, 9.1 |
| put 512 KB, CPU-ms a call | 55, 51, 51 | 52, 53, 55 |

By the medians, calls take 2 to 7% more processor time, and 3 to 8% fewer are made in a second. **The p99 of small reads was worse in all three pairs,** by 3 to 46%. The medians of repair are alike, and its worst run took 131 s. None of this was traced.
