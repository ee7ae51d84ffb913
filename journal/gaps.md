# Gaps: what to tell a reader after a cohort has lost its history

**What ships.** A write-off stays in every later charter. A read that the lost terms may bear on has `gap`, is never fresh and is refused if strict,
until the block is written again. "Absent" carries the same mark. A copy that returns and finds itself overwritten is reported as a clash.
Conditional writes are refused until the gap has healed or is written off.
A gap is written off as soon as nobody is left to ask, or when the stewards vote for that, and otherwise after a week of looking. They can also vote to acknowledge a loss, which takes it out of the verdict.
Findings of loss, fork, clash and unanchored acceptance are filed in the ledger. [The design](../docs/design.md#gaps) has the rules.

## The problem

At 753a175 a write-off cleared the charter's gap. Wipe all seven holders of a block and wait 40 s, and `get --strict` said "no such block".
If only the newest revision was gone, the one before it was marked fresh. `--if-absent` then succeeded, and hid the original when an old disk returned, with no finding.

Our own tests had not missed this. They required it: the simulator's judge excused everything that was written off, and six tests and the demo waited for a strict read to succeed after such a loss.

## Where the memory of a loss lives

| option | cost | why not |
|---|---|---|
| Members remember it, and say so in each head | a field in every head, and a step in every handover | It must survive the loss of those very members, and f+1 would have to agree before a reader believed it. |
| Readers ask the stewards | a call to the stewards in every cold read | Reads must work without them, and the ledger keeps only 1,024 reports. |
| A new field in the charter | a new proof format | Old proofs must verify for ever, and new ones should verify with old programs. |
| **Keep the gap's end, and set its start to zero** | one number for each cohort in the ledger | chosen |

Terms start at 1, so a gap that starts at zero was free to mean "written off". The charter is signed by the stewards, every reader has it already, and a split copies it.
The program of 753a175 verifies a proof that was made after a write-off. A later gap covers the earlier one while it is open, so the ledger keeps the earlier end on the side, for when the later one heals.

## Is such a read fresh?

We could have kept `fresh`, as "the present members know of nothing newer", and put `gap` beside it. Strict reads would then work again after a write-off.
But every script that trusts `fresh`, or exit code 0 from `--strict`, would take an old revision for the newest, which is the fault that we set out to mend.

The price is high, because a gap covers a whole cohort and nobody knows which of its blocks were hurt. We wiped 7 of 14 peers under 320 calls a second
([`lost-cohort.toml`](../docs/scenarios/lost-cohort.toml), one run, measured). 78 saved revisions were destroyed, and 200 reads answered below one of them after the write-off; every one had `gap`.
But 31% of all 24,230 reads were unconfirmed, mostly of blocks that had lost nothing. Only the owner can end that, by writing each block again.

## Conditional writes

Refusing them for good would mean that no name in that cohort could ever be created with `--if-absent`. So after a write-off they are judged by what is left, and say that they were judged across a gap.

Until then they are refused, which can be for a week unless the stewards vote to end the wait. When a tenth of the peers vanish, about 3% of the cohorts lose three members, and in `lanternlab life` those refusals were 29 of the 30 writes that missed (simulated, three days, at `17b25b8`).

| option | why, or why not |
|---|---|
| Count four old members as enough | A saved write may be with the three who are gone and with two liars. Reads would be called fresh on less than they are now. |
| Write a gap off after a few hours | A long power cut in one region would then leave a gap for good, where now it heals. |
| Write it off early, and reopen it if the missing return | Former members drop their pending proposals once a gap is closed, so a later healing would not be whole. |
| Stop refusing when the gap is one member short and half an hour old, and go on looking | Built, in `e457aa6`, and removed. See below. |
| **Refuse until the gap heals or is written off** | Chosen. It costs only time. |

With the half-hour rule, `lanternlab life --days 1.5 --warm-up 0s` saved 99.93% of 4,306 writes within 10 s (simulated, one seed, at `4b31f44`), which meets our aim of 99.9%. [Without it we miss that aim](life.md).
We took it out all the same. If both of the survivors who had a saved write were lying, which is within f, then three members falling asleep were enough to let a conditional write overwrite it.
The writer was told of the gap, but an absence had cost a right answer, and the simulator's judge had to be taught to excuse that. It was also a rule, a timer and two fields in messages, all for one scenario.

## When to stop looking

Until a gap is written off, its blocks refuse conditional writes and nobody can call a name absent. With the public timings that used to last a week, even when every missing member was back with an empty disk.

| who says that nothing can come back | why, or why not |
|---|---|
| The ledger, when it sees that the old members have new stores | One that has kept its store may only just have returned, and the ledger cannot see whether anyone has copied from it yet. |
| **The members, once they have merged every old member and are still short** | Chosen. It takes t of them, and it is one more value in the report that they already send. |
| **A quorum of stewards, by a motion** | Chosen too, because only people can know that a machine has burned. |

Liars gain nothing by the early end. Two that pretend to have new stores, beside one that really has, get a write-off at once. They could have had the same by staying silent for a week.

A write-off made the network `damaged` for good, so the next loss would have changed nothing that an operator sees. The motion `acknowledge` takes write-offs and lost revisions out of the verdict. It changes no charter, so reads still say `gap`.
Both motions name an epoch that has passed, and cover nothing later. One vote thus does for the hundreds of cohorts that a disaster can hit, and cannot take in a gap that opened while it was being collected.

## Telling a clash from a late copy

A new member copies revisions in any order, so "an old revision arrived after a newer one" proves nothing. Three things do:

- The later write was conditional on something older than the returning revision. Any member can see that.
- This very store voted for the later write, after the write-off. It had finished its handover by then, so the cohort did not have the old revision. That holds only while the store has dropped nothing there since, so it keeps a note of its releases.
- This member has finished its handover to the present term, which is not incomplete, and did not get the old revision then. So the report does not depend on the voters, who may have left.

## Findings that outlive their peers

| option | why not |
|---|---|
| Members copy each other's findings | They are lost with the cohort, which is when they matter. |
| The ledger keeps each peer's whole book | It grows with the network and holds each finding seven times, and a dead peer's findings are never resolved. |
| The ledger takes only what f+1 members have signed together | It needs a new exchange among members, and a lone member's finding still dies with it. |
| **Each member files by itself, and the ledger counts** | chosen |

Allegations and confirmed findings are in separate lists, so up to f liars in a cohort cannot touch a confirmed one. A peer has 32 allegations of a kind, and can replace only its own.
The ledger keeps at most 8,192 findings (calculated). It keeps no free text, and a block's name only if it hashes to the block's id.

What is left open:

- A resolved filing is reopened only by words that name an epoch since it was resolved, so that old transactions cannot be replayed.
- A confirmed loss stays unresolved if the bytes return after nearly all who reported it have gone, and before their successors have reported it too.
- Once 32 liars have filled a list of allegations, an honest peer with as many there as they have can lose its oldest.

## Wrong guesses

- **That the simulator would catch a forgotten write-off once its judge stopped excusing them.** With that bug planted, 700 seeds passed: its write-offs never lost anything that was not soon written again.
  One seed in twenty now wipes every honest disk late in the run, and seed 71 caught the bug (simulated).
- **That a signed charter is enough against liars.** Two liars could show a cold reader one outdated charter after another, and the read looked for a newer one only once. It was unconfirmed, but had no gap, or one that had healed.
  A read now looks until more than f members stand by a charter, or there is no newer one.
- **That the wait for a write-off is time in which somebody looks.** When one half of a network woke just as the other fell asleep, the sleepers' terms were written off although all the missing were back.
  We first added a rule that pushed the deadline back. Now the wait is simply measured on the stopwatch that times a handover, which runs only while t members are there.

## On a real network

With `lanternpost up` and its 12 peers we killed and wiped all seven holders of a block (one run, measured, when a write-off always took its full time). Reads were refused, with `gap` from 14 s on, and said "absent" with `gap` from 38 s.
After a `put --if-absent` we brought one old disk back. The clash was listed 2 s later, and the original could be read by its revision.
[`e2e/outside/gap_test.go`](../e2e/outside/gap_test.go) does the same with every command and the gateway.
