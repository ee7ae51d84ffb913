# Replacing the dead and the convicted, in turn

**What ships.** Cohorts that have lost a member wait in [a queue in the ledger](../internal/protocol/steward/ledger/queue.go), which allows about one handover for each peer in a heartbeat. Cohorts that can spare nobody more have a queue of their own.
Those that cannot write, or that seat a convict or a leaver, do not wait. Apart from that, each steward spaces out its convictions, at between one and ten a second.

The figures are measured over loopback, one run each, on commits up to `753a175`, unless they are marked.

## The problem

Peers that die together are given up together. When they are a tenth of the network, half of all cohorts change term within three seconds. With 1,000 peers on 24 cores, that was five seconds of saturation, and 4,427 of 180,000 reads missed.
It was a storm of our own making: a cohort with six working members is in no hurry.

## Options

This is [`width-400.toml`](../docs/scale/width-400.toml) with 1,000 peers, of which a tenth die.

| who waits | reads missed | p99 of the worst 10 s, ms | writes missed | repaired in, s |
|---|---|---|---|---|
| Nobody | 4,427 | a miss | 927 | 54 |
| Each silent peer's seats, a little longer than the last one's | 0 | 623 | 197 | 55 |
| **Cohorts, in a queue** (`e8c4ba6`, which has [cheaper handovers](storms.md#who-is-behind) too) | 0 | 7.4 | 158 | 124 |

## Why we chose

What costs is a cohort's new term, and not a peer's going. Spacing the peers left out the cohorts that had lost two members, and did nothing below 17 deaths; `b650793` removed it.
The queue needs no tuning for the network's size, and a cohort that loses a second member while it waits replaces both in one term.

The price is time. With heartbeats of 5 s, the last cohort is reseated about 19 s later (calculated), on top of the ten minutes for which its member had to be silent.

## Convictions

A steward's audit of an accused peer mostly waits, and at first only 32 ran at once. With 90 liars among 200 peers, evictions came in waves, and took 68 s from first to last. With 512 at once, 89 of them took 21 s, and the last came 23 s later.

**That made another storm.** With 400 peers, the worst seconds for readers were now those in which all 40 liars were evicted together. A liar that has sat for weeks can sit for another minute, so we spaced the convictions.

| read p99, ms | the worst second | the worst 10 s |
|---|---|---|
| 32 audits at once | 355 | |
| 512, in two runs | 841; 1,406 | 721 |
| **512, with convictions spaced** | 26 | 15 |

Spacing the audits themselves would have let false accusers fill the queue. [Eviction](eviction.md) says who is convicted.

## Our wrong guesses

- **That the pace of convictions should grow with the network.** It was one peer in 400 each second, and we had never tried that at size. With 10,000 peers, stewards with two cores fell behind: 2,656 cohorts were unready after 25 s, and 224 writes missed with nobody dead.
  A steward does not grow with the network, hence the limit of ten a second. So 4,000 liars take seven minutes (calculated).
- **That one queue would do for evictions too.** Two tests objected, rightly, that a peer caught in a fork kept its seats for a while. So there are still two mechanisms.
- **That a cohort with a leaver could wait its turn.** A leaver's seat moves only in a cohort that has no dead, and three of six [leavers](leavers.md) overran their time.

## What is left

A seat can go to a peer that has just died, and is not yet missed. That tipped over three of the nine incomplete cohorts that we first traced. Having newcomers accept a seat first would prevent it, for a round through the ledger at each move.
