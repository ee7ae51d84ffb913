# 3 of 4, 5 of 7 or 7 of 10

**What ships.** By default a cohort has seven members, of which five must sign and two may be bad. A network can choose other numbers in its genesis, and one with heavy churn should choose [10 of 16](#at-5-of-departures-an-hour).

## The problem

A larger cohort survives more bad members, and costs more for every call. The design chose 5 of 7 without a measurement.

## Options

These were measured over loopback before `753a175`, **one run each** with one seed, on a quiet 32-core machine, by `lanternlab run docs/scenarios/cohort.toml`, changing `cohort` and `threshold`.
It has 100 peers, of which 5 lie, 5 withhold and 10 are killed at 12 s; 2,400 reads and 320 writes a second for 35 s. No run broke a promise.

| | 3 of 4 | 5 of 7 | 7 of 10 |
|---|---|---|---|
| f | 1 | 2 | 3 |
| CPU-ms an operation, repair included | 2.83 | 4.08 | 5.28 |
| read p99, ms: all, damaged, worst 10 s | 3.7, 9.7, 8.4 | 4.8, 6.5, 7.1 | 8.7, 14.6, 15.4 |
| reads missed, of 84,028 | 0 | 0 | 0 |
| unconfirmed reads | 2.3% | 2.2% | 0.85% |
| writes of 11,295 that a stalled cohort refused, or left unknown | 79, 31 | 87, 22 | 21, 6 |
| write p99, ms | 9,830 | 9,699 | 42 |
| calls to cohorts over f, of about 146,500 with storing and reading back | 11.8% | 7.8% | 9.2% |
| copies lost; seconds until they were back | 11,104; 15 | 18,701; 16 | 25,602; 21 |
| a peer's PSS, median, MiB | 35 | 39 | 43 |

Cost is nearly a straight line: 0.4 ms for each seat. The rest is weak evidence. With Zipf keys, a run's stalls depend on whether
a busy block's cohort was unlucky, which is probably why 5 of 7 stalled as many writes as 3 of 4, and 7 of 10 had more calls over f than 5 of 7.
So here is the share of cohorts **calculated** for members drawn independently ([bad peers that aim do better](../docs/design.md#threat-model)):

| | 3 of 4 | 5 of 7 | 7 of 10 |
|---|---|---|---|
| more than f liars, if 5% of peers lie | 1.4% | 0.38% | 0.10% |
| fewer than t working, if 10% do not work | 5.2% | 2.6% | 1.3% |
| the same, if 20% do not | 18% | 15% | 12% |

## Why we chose

We kept 5 of 7. 3 of 4 saves 31% of the CPU and 43% of the disk, but two liars are then too many, and nearly four times as many cohorts
have too many. That is a loss of safety, which nothing repairs. 7 of 10 costs 29% more CPU and 43% more disk and traffic among the members, and by the calculation
only halves the stalls, which end by themselves with the next charter.
A network that expects more liars, and writes little, should choose 7 of 10 in its genesis.

## At 5% of departures an hour

These are **simulated**, one run each, by `lanternlab year --peers 312 --hours 20 --cohort-size N`, with [today's rules for vacancies](vacancies.md) and seats of 2.3 GB. The last column is calculated.

| | f | blocks lost in a year: 1% liars; 10% | gaps, if 1% ignore handovers | whole in an hour | Mbit/s | GB a peer | cohorts over f: 1% liars; 10% |
|---|---|---|---|---|---|---|---|
| the target | | under 1 | under 10 | 99% | | | |
| 5 of 7 | 2 | 24; 1,040,000 | 324,000 | 100% | 2.7 | 26 | 0.003%; 2.6% |
| 7 of 10 | 3 | 0.0002; 1,900 | 27,000 | 100% | 3.8 | 38 | 0.0002%; 1.3% |
| 9 of 13 | 4 | nearly 0; 3.0 | 2,100 | 100% | 5.0 | 49 | nearly 0; 0.6% |
| 11 of 16 | 5 | nearly 0; 0.004 | 166 | 100% | 6.1 | 60 | nearly 0; 0.3% |
| **10 of 16** | 3 | nearly 0; 0.005 | 2.9 | 99.99% | 6.1 | 60 | 0.002%; 6.8% |

Loss goes by n, and gaps by n − t, since a gap opens when fewer than t members hand over. Under ten gaps takes six members to spare. With at most 16, that leaves a threshold of 10, whose quorums overlap in only four.
So 10 of 16 meets the targets at a price in freshness: it is a little safer than 5 of 7 against 1% of liars who collude, and less safe against 10%. A network that fears those more than gaps should take 11 of 16.

### On real peers

These ran on busy cores, so they say nothing of speed.

- A network of 18 was founded at 10 of 16 by the manual's commands, with the local timing and one cohort. Six peers were killed at once. It returned the block, saved another revision, and opened no gap.
- `smoke` with 24 peers at 10 of 16, with liars, three deaths, a leaver and a restart, broke no promise and restored all 505 lost copies. It was overloaded, and refused 2% of its reads and 13% of its writes. Most of its calls were to cohorts that were over f, so it is weak evidence for the promises that need f.
- The simulator, patched to 10 of 16, found no violation in 96 seeds, after which our time ran out. Its lying proxy also had to be patched, since it sends each head twice, and 32 cannot be encoded.

### Not built

Signers that hold no bytes would save most of the disk, but t acknowledgements would no longer be t copies. And a running network cannot change its size, since both verifiers take it from the genesis.
