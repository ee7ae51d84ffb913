# From `7748687b` to level 7: each target, and each weakness

**The main job is quicker than it was, and misses its targets.** The known ways to lose data or answer wrongly within the fault model are fixed. A year of heavy churn meets its targets only in simulation, and only with cohorts of 16, whose speed is unknown.
This entry is the summary. Each link has the method and the worse runs. [Part of the history is lost](lost-history.md), and with it a first attempt at much of this.

## Reads and writes

**The last changes have no valid figure in `town`, `home` or `world`.** Those are proxies, confirming through handovers, the earned directory and quick stand-ins. Three pairs of `town`, of `33e36b3b` against `46d4fa7c` with the seeds 640101 to 640103, were all void: the host ran the delay line 23 to 1,098 ms late. None had a violation.
So the column *now* is from [before those changes](../docs/performance.md#three-networks). Times are medians of three runs in ms, with cohorts of seven.

| | `7748687b` | now | target | |
|---|---|---|---|---|
| `town`, p99 of small reads | 231 | 203 | 160 | missed |
| `town`, of large reads | 647 | 324 | 250 | missed |
| `town`, returning readers | | not measured | 120; 200 | |
| `town`, median write | 688 | 274 | 350 | met |
| `town`, unconfirmed outside cohorts with three dead | 0.9% | 0.8% | 0.2% | missed; [the cure](confirming.md) is unmeasured |
| `town`, repair, s | 74 | 61 | 60 | missed |
| `home`, p99 of small; large reads | 10,093; miss | 455; 3,899 | 300; 1,100 | missed |
| `home`, reads missed | 3.8% | none | none | met |
| `home`, median write; writes missed | 2,327; 0.9% | 1,130; **1.8%** | 1,200; none | met; missed, and worse than before |
| `home`, repair in time | 1 of 3 | **0 of 3** | always | missed, and worse than before |
| `world` | | not measured | | CI still excuses its late repair, and that of `home` |
| [the busiest block](proxies.md#the-result), 2,700 readers a second | | simulated: none missed, p99 256. Real packets: void. At half the rate, 394. | 200 | missed |
| [disk bytes for a cold large read](cold-pieces.md) | 7 times | 1.01 times, counted on the tests' disk | 1.2 | met |
| [operations per CPU-second](../docs/performance.md#processor-time) | | 0.89 to 1.71 times those of `7748687b` | 1.2 to 2 times those of `e7d87ff6` | missed; see below |
| writes at four times saturation | | 27% of their peak | 60% | missed |

**The last changes made a small get about 15% dearer,** which we have not traced. These are CPU-ms a call in `lanternlab bench --duration 2s --put-mib 128`, from three runs of each in turn on 32 cores.

| | `33e36b3b` | `7889b83d` |
|---|---|---|
| get 4 KB | 0.80, 0.81, 0.88 | 0.96, 0.90, 0.92 |
| get 512 KB | 3.71, 3.60, 3.65 | 3.52, 3.44, 3.53 |
| put 4 KB | 9.0, 8.7, 8.9 | 9.0, 8.8, 9.0 |
| put 512 KB | 91, 37, 42 | 44, 37, 48 |

[Turns on a member's downlink](turns.md) were built, missed too many writes in `home`, and were left out. Writers who overlap are still the largest cause of the tail.

## Repair

These are [simulated](../docs/scale.md#a-year-of-churn-simulated), but for the last two rows.

| | 5 of 7 | 10 of 16 | target |
|---|---|---|---|
| blocks lost in a year, with 1%; 10% liars | 24; a million | nearly 0; 0.006 | under 1 |
| gaps | 324,000 | 3.0 | under 10 |
| seats whole within the hour | 100% | 100% | 99% |
| blocks lost in a day without stewards, with 1%; 10% liars | not run | nearly 0; 0.4 | none |
| blocks unreadable if a named region with 30% goes dark | 0.3 | nearly 0 | none |
| [4,000 peers](../docs/scale.md), at a quarter of the peak | passed, with a p99 of 133 ms in the repair | not run | 200 |
| [40,000 peers](where-the-time-goes.md) | **void and failed.** 3.5 million copies were made again, p99 was 893 ms, and 1% of the revisions were not read back. | not run | 200 |

## Not built

- Changing the size of a running network's cohorts, signers who hold nothing, and seats for keepers. So the heavy network has no size that meets its targets with seven copies.
- Listing without asking every cohort. `ls --blocks`, `check`, `gc`, `orders`, `watch` and `keep` all do, and `status` does unless it is given `--sample`.
- The stage of 40,000 and 100,000 agents on one machine. The large run went ahead on a rehearsal of 4,000.
- Taking its busiest seat from a member that stays behind (a draft is `fc535246`), and a share for writes under overload.
- A gateway that reads a keeper's store, and the work on S3's speed and its core tests (a draft for parts' checksums is `eccd1cbf`).
- A route that names former members, and `archive` and `client` in the simulator.

## Weaknesses

[The known issues](../docs/known-issues.md) have the open bugs. These are the doubts beside them.

- **The newest mechanisms have had one independent reading,** which found [six faults](review.md), among them two wrong answers and a loss. All are fixed, and more are likely. [The check from outside](outside-check.md) found none, but was made before those fixes.
- With 10% of the peers in one gang, 6.8% of cohorts of 16 have over f liars, against 2.6% of cohorts of seven.
- That bytes cannot expire under members who stay through a handover is argued, and not in the model.
- `year` has not been confirmed on real processes, and real repair is slower than it assumes when readers use the lines.
- The promises P43 and, in one case, P94 are weaker than at `7748687b`.
- The design has about 8,800 words, where 8,000 were the aim.
- CI has tests that go by the clock, and [a busy host can fail them](ci-order.md#a-host-that-is-busy-for-hours).
