# A year of churn

**What ships.** `lanternlab year` drives the shipped ledger with a sixteenth of the target network, whose peers are modelled. It times how long cohorts spend with each number of holders, reaches the rare numbers by importance sampling, and calculates the chance that the last holders are liars.
The code is [`internal/lab/year`](../internal/lab/year/year.go), and [scale.md](../docs/scale.md#a-year-of-churn-simulated) has the figures. Nothing was tuned, and every target is missed.

## The problem

The target is under one block lost in a year. Such a year has 200 million vacancies, and a block is a 4,600th of a cohort, so that is one lost cohort in 10¹² vacancies. A departure costs the ledger and its signatures about 8 ms, so a few minutes buy 140,000 vacancies.
The simulator runs the shipped peers, but only hundreds of them, with copying that takes no time.

## Estimating what is never seen

Only the last of these was built. The others were reasoned about, or tried in a prototype.

| option | why, or why not |
|---|---|
| A formula | It cannot know whom the ledger picks. Ours gave a seat 22 minutes, where a tenth take over an hour. |
| Count holders at each departure, and multiply by the chance that the rest are liars | The prototype. It is right for 10% of liars. With 1%, most loss comes from states with one to three holders, which a run hardly ever meets. |
| Splitting | Each branch needs a copy of the ledger, and the branches of one cohort cost as much as those of all. |
| Raise the rate of rotation, and extrapolate | That also swamps the heirs, which is the very thing to be measured. |
| Force deaths from a cohort's first vacancy until it is whole | A large cohort on slow lines is hardly ever whole, so an episode has no end. |
| **Force deaths before a moment chosen beforehand** | Chosen. The rate of loss is a function of the state, so only the state at one moment is needed, and no loss has to be credited to any episode. |

A *trial* picks a cohort, and one of nine bursts: none, or a hazard that takes half or four fifths of its whole holders in the last ⅓, ⅔, 1⅓ or 2⅔ of the usual time to refill a seat. Its weight is the chance of what happened under the true rates, over its chance under the mixture. A holder that two trials share is allowed for in both.

- Forced departures call off as many natural ones elsewhere, so heirs are about as busy as ever. That keeps the mean load, and not its clustering.
- Only whole holders are pushed. To push heirs would spend the weight on histories that matter little.
- Trials pass over cohorts that other trials have disturbed. That is a small selection, which the lead time is meant to wipe out.
- The newest holder is not counted as losing a block unless it has outlived another. If all the others lie, it had nobody to copy from. Without that, about a seventh of losses count twice (calculated).
- A gap is certain once a term has under t members who would hand over, since nobody returns. So gaps are estimated in the same way, and any that the ledger opens without need are counted and added.

A level that neither kind of run has seen is bounded by the rarest that was. With few trials the weights' long tail makes both the estimate and its range too low: with 1% liars, 41 trials gave 139 blocks (74 to 204), and 174 gave 135 (108 to 163), which are both under what 719 gave.

## Checks

**Against counts,** in cohorts of three with quick rotation. Rates are for a cohort and an hour, and the last column is the standard error of the difference.

| | estimated | counted | |
|---|---|---|---|
| losses, with 10% liars | 0.0064 | 0.0065 | 19% |
| gaps, with 5% who ignore handovers | 0.083 | 0.083 | 5% |
| share of blocks with every holder dark | 0.0156 | 0.0144 | 10% |
| share with one holder, by trials alone | 0.0021 | 0.0022 | 27% |
| losses in an outage, by trials alone: all vanish; most leave | 9.0e-5; 6.6e-5 | 6.4e-5; 6.6e-5 | 22%; 30% |

The second and third rows first disagreed, by 32% and 47%. A few hundred peers draw marks that are far from their shares for hours, so the test now uses the shares that were drawn. And the ledger makes one gap of all that a cohort earns while a handover is stalled, so the test shortens that wait.
The estimate does not allow for that, and is about 9% high at full size (calculated).

In the full run, the ledger opened 268 gaps, which scale to 939,000 against the estimate's 757,000. Only about 25 peers ignore handovers there at a time, and we did not check how many were drawn. Its outage lost 4.2 million blocks by count, against 4.4.
That run took 389 s of processor time on a saturated machine, and 312 s without the outage.

**Against the simulator's day without stewards,** with its 40 peers and [the figures that it gave](spare-copies.md#what-was-measured). In ten days the model lost nothing, left 9 to 17 peers, and never had under 4 or 5 holders. The simulator's two lost nothing, left 13 and 14, and had 4 and 5. Copying takes no time there, and disks do not fill, so this says nothing of those.

**Planted bugs.** Three are planted in the shipped ledger, and a run of 156 peers must find each.

| with 10% liars | blocks lost | gaps | whole in an hour |
|---|---|---|---|
| as shipped | 1.9 million | 3,700 | 85% |
| a cohort with no member to spare waits out the silence | 1.9 million | **150,000** | 84% |
| the dead are expected back | **31 million** | 4,700 | **13%** |
| every replacement opens a gap | 1.9 million | **190 million** | 84% |

**Against real processes: not done.** The test exists, and all three attempts ran on cores that other work was saturating.

| attempt | what happened |
|---|---|
| 20 peers, 32 cohorts | Handovers went from 0.1 s to over 7, and 124 seats were not refilled in four minutes. |
| 16 peers, 8 cohorts, rarer audits | It ended, and **failed on time**. The figures are below. |
| 14 peers | We stopped it, since each peer had waited for a processor about fifteen times as long as it had run. |

| 20 deaths, lines of 8 Mbit/s, seats of 5 MB | real | model: median, and the range of 40 |
|---|---|---|
| seats vacated | 66 | 68; 54 to 74 |
| seats' worth of bytes moved | 59 | 67; 55 to 74 |
| gaps | 2 | 1; 0 to 4 |
| seconds until whole: median | **59** | 17; 15 to 20 |
| the same, 90th centile | **91** | 25; 24 to 30 |

Repair gives way on a busy processor, which would explain that. But nothing has shown it, and real repair may simply be slower than its line. Loss grows with about the third power of that time when 1% lie, so run this on idle cores before relying on the figures.

## Against the prototype

The prototype drove the same ledger with 2,500 or 5,000 peers.

| it gave | why ours differs |
|---|---|
| 580 blocks with 1% liars, 92,000 with 5% and 2.1 million with 10% | It shared a line evenly, where the shipped peer gives two pages of three to the scarcest seat. With 1,250 peers for 20 hours, ours gives 135, 68,000 and 1.9 million. With that one rule changed, it gives 411 (224 to 598), 92,000 and 2.1 million. |
| 1.4 gaps an hour with no ignorers, from 24 events | Ours is 0.8. The third death must come before the second is noticed and the handover ends. That takes about 11 s when silence counts from the last heartbeat, and about 13 when it counts from the death, as it did there (calculated). So few events may explain the rest. |
| about 90 an hour with 1% ignorers (calculated) | They agree. |
| under 90% whole in the hour | They agree. |
| 66,000 blocks in the dark (calculated) | That took seven honest holders. An eighth of blocks have six or fewer, and 1% lie. |

## A first look at larger cohorts

This is one short run, with 38 trials: `--peers 625 --hours 20 --cohort-size 13 --seats-per-peer 23 --disk 100GB`. Nine of 13 lose 43 blocks a year with 10% liars, and open 16,000 gaps with 1% ignorers. Repair takes 4.8 Mbit/s, and only 30% of seats are whole in the hour. So size alone meets few of the targets.

## What the model leaves out

- Sleepers, restarts, rot, mass losses, writes, and the recovery after an outage.
- The sources' uplinks. One holder that serves six heirs would be slower.
- Slow handovers: each takes 2 s.
- Liars who are caught, or who aim. Ours pass even the roll calls for spare copies, which catch any that cannot borrow a leaf.
- Splits and merges. A run that meets one fails.

The rules for pages, for reports of copying and for spare copies are repeated in the model, since their packages keep them private. A test fails when one of those lines changes.

## What it replaced

`lanternlab forecast` had a formula for the chance of loss, last in `fce2b004`. For 1% and 10% of liars who are never caught, and abrupt departures, it gave 2,400 and 3 million blocks a year.
It also had a quarter of the peers asleep, which made the first of those four times larger, and monthly losses of 200 peers. It showed that liars who are evicted within minutes hardly count. `year` has none of those three.

## The checks of the trials depend on the draw

The genesis decides who sits where, so a new level is a new draw. With level 8 in it, `TestTrialsAgreeWithAPlainRunOfTheLedger` and `TestTrialsAgreeWithCountsInAnOutage` failed.
So did 2 of 7 other draws at level 7, made by adding a few milliseconds to one timer. Their standard errors are therefore too small, or their samples are. That is not mended.
The model keeps level 7 in its genesis, since level 8 changes nothing in the seating, and so the tests and the published figures keep their draw.
