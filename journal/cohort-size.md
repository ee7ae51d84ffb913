# 3 of 4, 5 of 7 or 7 of 10

**What ships.** By default a cohort has seven members, of which five must sign and two may be bad. A network can choose other numbers in its genesis.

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
