# A volunteer's week, in virtual time

**What ships.** `lanternlab life` runs the shipped peers, clients, stewards' leases and ledger for a week of virtual time, with the public timers, while volunteers come and go.
It is [the simulator](protocol-shape.md) with another population, and [the checker](checker.md) judges what its clients saw. [The lab's manual](../docs/lab.md#a-volunteers-week) defines its figures.
It skips no heartbeat, and so a week of 200 peers takes about an hour of one core on a busy machine, and over 2 GB. At 5% a day it took 51 minutes. We had aimed at ten minutes.

## The problem

Every scenario had used timers up to 24,000 times shorter than those that ship. A night's sleep, a day's grace and a week's write-off had never met each other, and real processes cannot be hurried through them.

## The population

There are 200 peers, in 256 cohorts. One seed draws the same comings and goings, whatever the protocol does, until an eviction comes at another moment.

| | |
|---|---|
| rotation | 5% an hour, or a day, at random moments, and a newcomer joins for each. Half announce it and wait up to an hour; the others vanish, and so does anyone whose turn comes in its sleep. |
| sleepers | A quarter, for about eight hours from about 23:00 in their time zones, which are mostly Europe's and America's. On half of the nights they shut down, and on the others their processes are suspended. They wake at new addresses. |
| restarts | About daily, for 5 to 90 s. One in four is a crash. |
| disks | Each day a bit flips on 1% of them, and 0.5% die. |
| liars | 5% tell one of the lab's five lies, and 5% withhold. A newcomer of the same kind replaces each that goes. Half of them tell audits the truth, and are never evicted; the others last for minutes. So a tenth of the peers misbehave at all times. |
| a storm | Once, in the middle half of the run, a tenth vanish for good. Others join over the next hour. |
| load | An archive of 1,000 blocks of 4 or 9 KB, and 600 blocks of 64 bytes. Those are rewritten twice a minute in all, which adds about 2% a day to what is stored. Half of the writes are conditional, and a fifth of those make new blocks. Half of the six reads a minute are of the archive. |

The run starts with the network's founding, and counts from there. The checker is told who lied, but not who died or lost a disk, so those excuse nothing.

## What came of it

All of these are **simulated**, and each is one run, with seed 1 unless it says otherwise. The runs of `17b25b8` let the volunteers live for a day before anything was stored.
Two rows had a rule that let conditional writes go on in [a gap](gaps.md) that is one member short. We have removed it, since it could give a wrong answer.

| | days | writes saved in 10 s | reads unconfirmed or missed | bytes moved for each lost | cohorts left with a gap |
|---|---|---|---|---|---|
| the aim | 7 | 99.9% | 1% | 1.4 | |
| 5% an hour, at `17b25b8` | 3 | 99.65% of 8,680 | 1.59% | 1.39 | 10 |
| 5% an hour, with that rule | 4 | 99.99% of 11,595 | 0.53% | 1.07 | 4 |
| **5% an hour, as it ships** (`97ce96e`) | 4 | **99.88%** of 11,595 | **0.44%** | **1.08** | at most 5 |
| **the same, seed 2** | 4 | **99.58%** of 11,497 | **1.16%** | **1.06** | at most 11 |
| **the same, seed 3** | 3 | **99.54%** of 8,647 | **0.99%** | **1.10** | at most 11 |
| 5% a day, at `17b25b8` | 3 | 99.97% of 8,680 | 0.13% | 4.30 | 1 |
| 5% a day, with that rule | 7 | 99.99% of 20,289 | 0.43% | **1.45** | 8 |

No run broke a promise, and every saved revision was read back. At 5% an hour, sleepers were sent 273 KB for their own seats in the hour after they woke, and had missed 672 KB.
We have yet to run a whole week at 5% an hour. The share of unconfirmed reads will vary most, as [explained below](#what-is-left).

**At 5% a day the bytes miss their aim.** After each day the figure stood at 4.73, 2.75, 2.16, 1.79, 1.44, 1.47 and 1.45. The first day is the founding's: no sleeper has a past yet, so each that falls silent is copied once.
The sixth had only five departures, and followed the storm. We suspect that its survivors then shed seats to the newcomers, but have not traced that. The ledger alone, whose newcomers join at once and which has no liars, gives 1.25.

**At 5% an hour the writes miss their aim.** Every one that missed was conditional. Such writes are refused in a cohort that has lost three members for good, until its gap is written off, and the model's stewards never vote to do that early. The bytes are the work of [stand-ins](sleepers.md).

## Options

| | why not |
|---|---|
| A model of its own, with seats and bytes but no messages | It would run in seconds, and we used the ledger that way to [compare designs](sleepers.md#options). But it cannot miss a write, or break a promise. |
| Longer heartbeats, or skipping those that change nothing | The time for which a cohort cannot write is made of heartbeats and leases. |
| One steward for four | It would save about a third of the time (reasoned from a profile), with a council that nobody runs. |
| Stand-in signatures | The nodes share one memory of the signatures that have passed, and after that, signatures are a few percent of the time. |
| Several cores | A message takes 25 ms, in which about ten things happen in the whole network. There is too little to share out. |

A week has 24 million heartbeats, to four stewards each. They take about a third of the time, and the rest is spread over audits, handovers, reconciling and the directory. No single function takes a tenth.

The profile did show work that a real peer did for nothing. Now a heartbeat that says just what the last one said only renews the leases. Stewards keep the digest of each cohort's addresses, where they used to hash it for every seat of every heartbeat.
A peer weighs its seats only once some collection has a quota, and its directory's task sleeps until a heartbeat brings news.

## What it leaves out

- **Bytes take no time.** A seat is copied in seconds, where 2.3 GB take a quarter of an hour or more, and a handover moves dozens of proofs, not thousands. No packet is lost, and a message takes up to 50 ms.
- **Proofs are not counted among the bytes moved.** A stand-in copies them each night. At full size they are about 0.3% of a seat, so at 5% a day they would add about 0.02 to the figure (calculated).
- **No steward fails,** so the four share one copy of the ledger, and their consensus is simulated.
- **A peer scrubs once a day,** and at each start. At the shipped pace it would read its little store every few minutes.
- **Clients are the protocol's,** without the limits and caches of package `client`.

[`life.toml`](../docs/scenarios/life.toml) plays the same kinds of events on real processes, for ninety minutes.
We rehearsed it with 30 peers and nearly all of its faults in 16 minutes (**measured**, once). No promise was broken, no read missed, and all 1,631 lost copies were made again.
Its storm met peers that were already silent, and left four of the 32 cohorts with a gap. So 47 of 1,880 writes were refused, all conditional, and 3.9% of reads were unconfirmed.
The run also failed, because its leaver had not finished in the lab's three minutes. With the public timers that takes a day, so the scenario now switches leavers off after twenty minutes.

## What is left

**The reads that stay unconfirmed are those of cohorts that lost three members for good.** A storm of a tenth does that to about one cohort in forty. A block there has [a gap](gaps.md) until it is written again, which for an archive is never.
So the share depends on how much of the run comes after the storm, and each further storm would add to it.

**No rule can save those conditional writes and stay right.** A saved write may be with just five members. If three of them are gone and the other two lie, the four who are left say exactly what they would if there had been no such write.
So a rule that lets the writer go on in the one case overwrites a saved revision in the other. Only the return of a member, or a vote of people who accept that risk, can end the wait.
What would help is to change what "saved" means: six holders, or else five and a note with the stewards that the block was written. Three lost and two liars would then always leave a witness, and a tenth as many cohorts would refuse (calculated).
Every write would wait for one more member, and those of a cohort with two sleepers or withholders for the ledger. We have not built it.
With seats by capacity, one day of 100 peers saved 99.69% of 2,880 writes, and 0.71% of reads were unconfirmed (seed 5). All nine that missed were conditional.

Without a storm, it happened once in four days at 5% an hour: one member had been silent for two minutes when two more went within eight seconds.
A lone silent member keeps its seat for ten minutes, which made sense when replacing it meant copying the seat. With stand-ins that wait could be much shorter. We have not tried it.

## Our wrong guesses

- **That evicted liars could simply be replaced by their like.** They are caught in minutes, so twenty of them would have been forty times the rotation (calculated), and the week one long storm.
- **That a week would absorb the founding.** We had a day of warm-up, in which nothing was stored, and deleted it because a figure from the founding flatters least. At 5% a day the first day still weighs on the figure after seven.
- **That the scrubber was cheap.** It was a sixth of our first profile.
