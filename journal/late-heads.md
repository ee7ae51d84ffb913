# Waiting for heads

**What ships.** A read that lacks a t'th head waits for a stranger's likely round trip and 60 ms more, which covers a router's full queue. If the member has answered any other request, it waits for a retransmission too.
Once t have confirmed, the rest get a quarter as long again, but 15 ms at most.

## Why reads are unconfirmed

After [the new reader](gather.md) came in, 7.1% of the reads in one run of `home` were unconfirmed, against 2 to 3.4% at `7df0df12`. That reader gave a stranger about 105 ms, where the old one gave 157.

We traced every read, and kept the unconfirmed ones listening for another second. These are **measured** at `d4d6714f`, with 60 peers on 32 cores. Each run has 36 s of load and about 3,260 reads, with deaths at 4 s that are given up 20 s later.

| reads | `town`, seed 510 | 511 | 512 | `home`, 511 | 512, which was void |
|---|---|---|---|---|---|
| three members were dead or claimed a false revision | 273 | 89 | 0 | 9 | 138 |
| too few had the term open, during a handover | 21 | 38 | 10 | 69 | 105 |
| **a fifth head came after the read had ended** | 3 | 16 | 8 | 55 | 46 |
| other causes | 1 | 1 | 1 | 10 | 2 |

So the share is mostly chance: 259 of the 273 were of the busiest block, and 127 of the 138 of the next. A few runs cannot compare two commits by it. Only the third row is the reader's doing.

In `home` about two thirds of those heads took from 104 to 130 ms, so the old reader would have heard them. That is a true rise, of about one point. Most of the others took about 200 ms, which is a retransmission.

**Our wrong guess** had been that a head which is sent twice needs no more than 40 ms to spare. But one head in fifty takes 96 ms or more in `town`, where the median is 53, and one in ten takes 113 or more in `home`. That is a link's queue of 50 ms, standing full.
We infer that it is a member's downlink while a writer sends it a copy. A full queue can also drop both copies of a query, since they arrive together.

We did not go back to the old wait. Every read of a cohort with three bad members pays it in full, which would take 210 ms in `town`, and such reads are often over 1%. The new wait costs those about 10 ms.

With it, a fifth head came too late for 1, 0 and 0 reads in three runs of `town`. The runs between them, without it, had 1, 5 and 3. **`home` was not traced again.**

## The tail

In those runs of `town`, the slowest 2% of small reads had asked again for a copy or a liar's proof, or had waited out a timer after a slow head. Over half of the slowest large reads were usually of the two busiest blocks.

We then tried changes in a model (commit `f7dcfc71`, `internal/lab/stormmodel`), so these are **simulated**. It plays the lab's whole load in virtual time, with the shipped readers, caches and uplink queues. Peers know their speeds, and there are no handovers and no repair.
Its p99 for large reads in `town` is 275 to 299 ms, where real packets gave 299 to 369. It is far too kind to `home`. Each figure pools six or eight seeds, and repeats within about 4 ms in `town`. Rows use different seeds, so compare only within one.

| each change by itself | p99 in ms, before and after | |
|---|---|---|
| The last heads get 15 ms at most. | small: `world` 384, 352; `town` 183, 182 | **kept** |
| A cache that has sent its head is late a round trip sooner. | large: `town` 275, 268, and 279, 274; `world` 840, 817 | too little for more hedges in a crowd |
| So is any source. | large: `town` 275, 266, and 279, 275; `world` 840, 834 | the same |
| A fill never asks a dead member. | large: `town` 299, 282 | a bound: the model told the caches who was dead |
| A member serves a second flight as if it had come 70 ms before the guesses. | large: `town` 299, 283, and 274, 271 beside the second row; `home` 1,101, 1,150 beside the third | no clear gain overall |
| Every head carries its proof. | small: `town` 173, 168 | in `home`, heads then queued, and 40 more reads of 26,888 were unconfirmed |
| No caches. | large: `town` 299, 395 | |

The row on proofs ran together with another trial, which bore only on pieces. These gained nothing that we could tell from noise: taking a member for dead after four heads, giving a cache another try after a wrong guess, and dealing less to the first members to answer. To give caches no first try made it 303, from 296.

The first and third rows were **measured** together with the new wait, in three short runs of `town` in turn with three of `d4d6714f`, of which the first was void. Small reads had a p99 of 195, 190 and 178, against 190 and 182. Large ones had 303, 270 and 319, against 303 and 324. That shows no change.

The cost of the first row is that a lone holder which is over 15 ms behind the t'th head is left to read-repair, where at a round trip of 220 ms it had 55.

## What is left

Both of `town`'s targets are still missed. No change to the reader took more than 3% from large reads. What remains is bursts on the busiest cohorts, and caches that are still filling after a write, which the lab's busiest block has twice a second.
Small reads would gain most if writers left the members' downlinks with shorter queues.

## Stalls

An unconfirmed answer is now exit code 9 or a 503, and on one machine a read gave up on a needed head after about 100 ms. While a virtual machine's host was busy, single processors were held up for as long as 1.2 s (measured by the lab's delay line).
So a sound network failed plain commands: `TestWithTheDefaults` did so twice, in `ls` and at the gateway. That these were stalls is inferred from the host's share of 28%.

| option | verdict |
|---|---|
| Have the tests try again | Users' scripts would still fail. |
| Every read waits 1.5 s | In `town`, about half of the runs have over 1% of reads in cohorts with three dead. A reader with no memory would pay the wait in each of those, for nothing. |
| **A home's client waits** | Chosen. Its caller fails on a caveat, so the wait delays only a failure. It pays once for each dead member while it runs, since it then takes that one for silent. |

The lab's readers dial for themselves and do not wait, so their tails are not those of the command in a cohort that cannot confirm.
