# From `7748687b` to level 7: each target, and each weakness

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**The main job is quicker than it was, and misses its targets.** The known ways to lose data or answer wrongly within the fault model are fixed. A year of heavy churn meets its targets only in simulation, and only with cohorts of 16, whose speed is unknown.
This entry is the summary. Each link has the method and the worse runs. [Part of the history is lost](../lost-history.md), and with it a first attempt at much of this.

## Reads and writes

The column *now* is from before the last changes, and the final runs follow below. Times are medians of three runs in ms, with cohorts of seven.

| | `7748687b` | now | target | |
|---|---|---|---|---|
| `town`, p99 of small reads | 231 | 203 | 160 | missed |
| `town`, of large reads | 647 | 324 | 250 | missed |
| `town`, returning readers | | not measured | 120; 200 | |
| `town`, median write | 688 | 274 | 350 | met |
| `town`, unconfirmed outside cohorts with three dead | 0.9% | 0.8% | 0.2% | missed then; see below |
| `town`, repair, s | 74 | 61 | 60 | missed |
| `home`, p99 of small; large reads | 10,093; miss | 455; 3,899 | 300; 1,100 | missed |
| `home`, reads missed | 3.8% | none | none | met |
| `home`, median write; writes missed | 2,327; 0.9% | 1,130; **1.8%** | 1,200; none | met; missed, and worse than before |
| `home`, repair in time | 1 of 3 | **0 of 3** | always | missed, and worse than before |
| `world` | | not measured | | CI still excuses its late repair, and that of `home` |
| [the busiest block](proxies.md), 2,700 readers a second | | simulated: none missed, p99 256. Real packets: void. At half the rate, 394. | 200 | missed |
| [disk bytes for a cold large read](cold-pieces.md) | 7 times | 1.01 times, counted on the tests' disk | 1.2 | met |
| operations per CPU-second | | 0.89 to 1.71 times those of `7748687b` | 1.2 to 2 times those of `e7d87ff6` | missed; see below |
| writes at four times saturation | | 27% of their peak | 60% | missed |

**The last changes made a small get about 15% dearer,** which we have not traced. These are CPU-ms a call in `lanternlab bench --duration 2s --put-mib 128`, from three runs of each in turn on 32 cores.

| | `33e36b3b` | `7889b83d` |
|---|---|---|
| get 4 KB | 0.80, 0.81, 0.88 | 0.96, 0.90, 0.92 |
| get 512 KB | 3.71, 3.60, 3.65 | 3.52, 3.44, 3.53 |
| put 4 KB | 9.0, 8.7, 8.9 | 9.0, 8.8, 9.0 |
| put 512 KB | 91, 37, 42 | 44, 37, 48 |

[Turns on a member's downlink](turns.md) were built, missed too many writes in `home`, and were left out. Writers who overlap are still the largest cause of the tail.

### The final runs

These are **measured** with `lanternlab run town --cores 32`, each pair of commits in turn, on 32 cores. No run had a violation or missed a read. `7748687b` ran under its own lab, which is easier: it has fewer kinds of lie, and larger socket buffers.
`7889b83d` has the same product as `a0ad17af`. Three earlier pairs, with the seeds 640101 to 640103, were all void, since the host ran the delay line up to 1,098 ms late.

| `town` | `7748687b` | `a0ad17af` | `33e36b3b` | `7889b83d` |
|---|---|---|---|---|
| seeds | 640121 to 640123 | the same | 640111 to 640113 | the same |
| small reads, p99 | 262, 258, 219 | 186, 184, 193 | 193, 197, 246 | 188, 190, 238 |
| large reads, p99 | 582, 672, 606 | 332, 336, 356 | 348, 324, 328 | 336, 340, 332 |
| damaged blocks, p99 | 606, 410, 356 | 307, 344, 332 | 348, 311, 287 | 340, 319, 299 |
| all reads, p99.9 | 803, 991, 770 | 426, 414, 467 | 446, 397, 475 | 438, 459, 455 |
| unconfirmed, % | 1.25, 1.75, 0.29 | 0, 0.50, 0.11 | 1.47, 1.64, 1.02 | 0.81, 1.13, 0.39 |
| the same, outside cohorts with three dead | not given | 0, 0.12, 0.11 | 0.74, 0.74, 0.74 | 0.20, 0.25, 0.14 |
| median write | 664, 680, 705 | 274, 270, 291 | 287, 274, 270 | 287, 274, 274 |
| writes, p99 | 1,606, 8,258, 1,655 | 786, 918, 950 | 1,180, 852, 803 | 1,196, 1,081, 729 |
| writes missed; but for the first column, all where three were dead | 1, 7, 1 | 0, 3, 0 | 5, 4, 0 | 3, 3, 0 |
| repair, s | 78, 61, 57 | 54, 77, 55 | 75, 62, 54 | 95, 58, 59 |

**So the last changes cut the unconfirmed reads to about the target, and left p99 where it was.**

`home` ran at `a0ad17af` alone, with the seeds 640201 to 640203, and the third run was void. The others had a p99 of 340 and 332 ms for small reads and 2,916 and 3,441 for large, and missed no read.
Their median writes took 1,049 and 926 ms, and 6 and 8 of about 1,230 writes missed. Repair ended in time in the first, and 45 s late in the second.

## Repair

These are simulated, but for the last two rows.

| | 5 of 7 | 10 of 16 | target |
|---|---|---|---|
| blocks lost in a year, with 1%; 10% liars | 24; a million | nearly 0; 0.006 | under 1 |
| gaps | 324,000 | 3.0 | under 10 |
| seats whole within the hour | 100% | 100% | 99% |
| blocks lost in a day without stewards, with 1%; 10% liars | not run | nearly 0; 0.4 | none |
| blocks unreadable if a named region with 30% goes dark | 0.3 | nearly 0 | none |
| 4,000 peers, at a quarter of the peak | passed, with a p99 of 133 ms in the repair | not run | 200 |
| [40,000 peers](where-the-time-goes.md) | **void and failed.** 3.5 million copies were made again, p99 was 893 ms, and 1% of the revisions were not read back. | not run | 200 |

## Not built

- Changing the size of a running network's cohorts, signers who hold nothing, and seats for keepers. So the heavy network has no size that meets its targets with seven copies.
- Listing without asking every cohort. `ls --blocks`, `check`, `gc`, `orders`, `watch` and `keep` all do, and `status` does unless it is given `--sample`.
- The stage of 40,000 and 100,000 agents on one machine. The large run went ahead on a rehearsal of 4,000.
- Taking its busiest seat from a member that stays behind (a draft is `fc535246`), and a share for writes under overload.
- A gateway that reads a keeper's store, and the work on S3's speed and its core tests (a draft for parts' checksums is `eccd1cbf`).
- A route that names former members, and `archive` and `client` in the simulator.

## Weaknesses

The known issues have the open bugs. These are the doubts beside them.

- **The newest mechanisms have had one independent reading,** which found [six faults](review.md), among them two wrong answers and a loss. All are fixed, and more are likely. [The check from outside](outside-check.md) found none, but was made before those fixes.
- With 10% of the peers in one gang, 6.8% of cohorts of 16 have over f liars, against 2.6% of cohorts of seven.
- That bytes cannot expire under members who stay through a handover is argued, and not in the model.
- `year` has not been confirmed on real processes, and real repair is slower than it assumes when readers use the lines.
- The promises P43 and, in one case, P94 are weaker than at `7748687b`.
- The design has about 8,800 words, where 8,000 were the aim.
- CI has tests that go by the clock, and [a busy host can fail them](../ci-order.md).
