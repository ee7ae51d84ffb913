# Vacancies: a stand-in after 40 s, and an heir that has time

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has,** from level 7, in `standin.go` and `behind.go`:

- A member that is silent for 40 s gets stand-ins. It is expected back for the rest of the ten minutes, so they fetch nothing, unless [the rule for sleepers](../sleepers.md) finds that the cohort has been losing members.
- A vacancy goes to the candidate with least to copy, among those that it takes no more than a third over their shares.
- Amid vacancies, a peer that is up to a third over its share sheds nothing.

## The problem

[The model of a year](../year.md) showed two delays. A dead member kept its seat for ten minutes, in which its cohort had one member fewer to spare for a handover. And the least loaded candidate is the newest peer, so it got every vacancy near it, and copied them one after another: a seat that needs 12 minutes took over an hour in one case of nine.

## What each change gains

These are **simulated**, one run each, by `lanternlab year --cohort-size 7 --disk 50GB --peers 625 --hours 20`, with switches in the ledger that we did not keep. With about 90 trials, losses with 1% of liars are good to a factor of two, and those with 10% to a tenth.

| | blocks lost: 1% liars; 10% | gaps: 1% ignore handovers; none do | whole in an hour | minutes: median, p99 | Mbit/s |
|---|---|---|---|---|---|
| before (`33e36b3b`) | 124; 1,740,000 | 741,000; 7,100 | 88.3% | 28, 106 | 2.75 |
| **a.** stand-ins after 40 s | 82; 1,520,000 | 325,000; 350 | 90.8% | 25, 101 | 2.78 |
| **a** and **b:** one that must copy at once counts as a loss to its cohort | 50; 1,340,000 | 325,000; 350 | 92.5% | 22, 94 | 2.79 |
| heirs ranked by what they say that they are copying, alone | 53; 962,000 | 741,000; 6,800 | 99.96% | 22, 42 | 3.03 |
| **c.** the same, plus the seats that they have had no time to report, and their bare ones, alone | 51; 850,000 | 739,000; 6,200 | 100% | 22, 22 | 3.06 |
| **c** and **d**, alone | 114; 1,400,000 | 737,000; 6,400 | 100% | 22, 22 | 2.74 |
| **a, b, c** | 12; 523,000 | 326,000; 470 | 100% | 13, 22 | 3.16 |
| **a, b, c** and **d:** no shedding amid vacancies. This ships. | 76; 1,060,000 | 325,000; 350 | 100% | 13, 22 | 2.78 |

**d** doubles the loss, which we had not expected. A peer that sheds a seat keeps its bytes for a day, so shedding was making an eighth copy by accident. That is a dear way to buy copies, as cohorts of 16 show:

| 10 of 16, with **a, b, c** | blocks lost with 10% liars | whole in an hour | moves for a departure | Mbit/s |
|---|---|---|---|---|
| up to a sixth over a share, which is where shedding begins | 0.011 | 91.5% | 26.2 | 6.3 |
| up to a third, and shedding | 0.00006 | 100% | 36.1 | 8.8 |
| up to a quarter, with **d** (312 peers) | 0.0055 | 99.88% | 26.5 | 6.1 |
| **up to a third, with d** (312 peers) | 0.0049 | 99.97% | 26.3 | 6.1 |

A newcomer there needs five hours to copy its share, and lives for twenty. So either seats queue at newcomers, or the others carry more. The price is disk: where most cohorts have a vacancy every day, a peer may hold a third more than its share.

## What it costs

- **A nap of between 40 s and ten minutes** costs two terms in each of the peer's cohorts, where it cost none. It copies nothing in a quiet cohort, and otherwise only until the peer is back.
- **A liar can say that it is never behind.** It then has its share sooner than an honest newcomer, and at most a third more. It wins only seats for which it is a candidate, so the bounds on [capture](../seating.md) stand.
- **The ledger's time is the same.** With 40,000 peers, founding took 4.4 s of processor time against 5.9, and 20,000 deaths 48 s against 51 (**measured**, once each, on busy cores).

In [a volunteer's life](../life.md), with the shipped peers, sleepers and liars (**simulated**, one run each, with all four changes together; neither broke a promise):

| `lanternlab life --days 1 --peers 40` | charters | bytes moved for each lost | writes saved | reads unconfirmed or missed |
|---|---|---|---|---|
| before | 1,358 | 1.22 | 99.68% | 1.48% |
| after | 1,607 | 1.26 | 99.82% | 0.64% |

That is at 5% of departures an hour. A pair at 5% a day, where sleepers matter most, did not finish.

## Options that we did not take

- **A Silence of 40 s in the genesis.** Networks that exist would not get it, every reboot would start copying, and spare copies and audits go by the same timer.
- **Waiting for nobody.** Copying would begin ten minutes sooner in a quiet network too, where that hardly matters, and each nap would cost a line's worth of traffic for every seat.

## What failed

- **A member could outstay its tenure by going silent now and then.** A seat that was given back counted as newly filled, and newcomers are not rotated. That took an absence of ten minutes in every 25 before, and an existing test found it once 40 s were enough. From level 7 it is no newcomer.
- **A stand-in cut short a term that was still opening,** so a liar could have begun a long handover anew. It now waits for the term to open, unless the cohort needs it.
- **Two halves could merge on a replacement that was only planned.** While it waited for its turn, the review took the seat for filled, and the merged cohort had a member that one half had never seated. That half lost one holder early, and no handover was skipped. Three random runs in 60 met it. It is mended from level 7.
- **A planned stand-in's tenure could be renewed,** which wrote it into the present term's seats, so that a restored ledger differed. A reading of the code found that. The random runs had a Silence too short for early stand-ins, and now have both.
