# Quotas, when nobody sees a whole collection

**What ships.** Stewards go round the cohorts and add up what each collection holds, and members refuse writes once they say that it is spent.
A member also refuses by itself when its own cohort has twice its even share of the quota, and 64 MiB more.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

Invitations carried a quota, and nothing enforced it. Only members can refuse a write, stewards must stay off its path, and at 40,000 peers a member holds 1/5,700 of a collection.
Of a 1 GB quota that is 175 kB: less than one block.

## Options

The figures in this table are calculated.

| | at 12 peers | at 40,000 | why not |
|---|---|---|---|
| each peer scales up what it holds | good | one full block looks like 6 GB | refuses the innocent |
| the same, with 64 MiB of slack | good | the slack adds up to 380 GB | and still refuses one block with a long history |
| peers report totals, and stewards add them | good | 2,000 liars | one liar shuts any collection. With each peer capped at the quota, seven do |
| members report by cohort, in heartbeats | good | 68,000 cohorts × 7 × the collections, in each steward's memory | too large |
| count a sample of cohorts | good | cheap | the writer picks names, and so cohorts |
| **stewards go round the cohorts and ask** | a count every heartbeat | 32 cohorts a second: 36 minutes, or up to three times that if every batch waits for a dead member | slow |

## What we chose

The last. A steward needs only a running total for each collection, and its traffic does not grow with the network; the delay does. A peer refuses when more stewards than can be bad list the collection.
It also refuses when what it holds itself would pass the quota, which is never wrong and needs no steward. A network without quotas does none of this work.

A cohort counts for what t members say. The usual f+1 would be wrong here: with 10% liars, 2.6% of cohorts have three, and each could claim any amount. Even with t, a dozen of 68,000 are captured, so the
√cohorts/8 heaviest count only as much as the next.

What the census makes of a collection of 1 MiB blocks, as a share of the truth (simulated, `go test -v ./internal/protocol/peer/quota`, one seed):

| cohorts | blocks | nobody lies | 10% claim the most they can | 10% claim nothing |
|---|---|---|---|---|
| 16 | 100 | 1.000 | 1.000 | 0.950 |
| 1,024 | 100 | 0.980 | 0.980 | 0.950 |
| 65,536 | 100 | 1.000 | 1.170 | 0.980 |
| 65,536 | 100,000 | 1.000 | 1.001 | 0.975 |

The store does not know sizes by prefix, and keeping them would have cost every write. Peers scan instead, only seats that have changed, for a hundredth of the time at most.

## A surprise

An order to prune is a revision that repeats the newest content, so a quota would have refused the one write that frees it. Exempting such orders would let an owner mark every write as one. It passes if it drops as much as it adds, [with all that is pending](bugs/repair-9.md).

## Votes that are never published

A member keeps what it has voted for, since the writer may hold a proof. At first only proven revisions were weighed, so a writer who never published paid nothing.
Dropping old proposals would lose a revision that somebody has read. So they are counted, by the member that holds them and in the census.
Those that a proof has superseded [are kept](bugs/repair-20.md), and [stay charged](bugs/store-4.md), until they are pruned.

## A whole quota in one cohort

A block's id is a hash of its name, so an owner can try names until they all fall in one cohort, and put its whole quota on seven disks.
Ids cannot be salted without changing every proof, and one name with many revisions would do the same harm. So the limit is on bytes in a cohort.

| limit for one cohort (calculated) | 1 GB among 1,024 cohorts | 1 TB among 65,536 | why not |
|---|---|---|---|
| none, as before | 1 GB | 1 TB | a seat is planned at 2.3 GB |
| twice the even share | 2 MB | 31 MB | three full blocks that meet by chance are refused |
| count only each block's newest revision | 1 GB | 1 TB | the owner rewrites one name |
| **twice the even share, and 64 MiB** | 69 MB | 98 MB | refuses one block's history beyond that |

A test drops up to four million full blocks at random on 1 to 65,536 cohorts, and no cohort uses even half of the 64 MiB (simulated).
On twelve real peers, a collection with a quota of 96 MiB that aimed its names was refused at 76 MiB, which is its limit, and could still write other names (measured).

The background weighing alone would let a fast writer overshoot by a heartbeat's worth. Counting writes as they are allowed would not do either, since that
check comes before the signature's, and a stranger could run the count up. So a member weighs the seat again when the collection
has grown, anywhere in its store, by enough to have crossed the limit. An honest collection causes that about once in 64 MiB at most, and [more often near the limit](bugs/store-850.md).

## Checking before an add

One `add` over the quota left nothing to restore, and a collection that took no more writes, since nothing freed chunks then. So `add` asks the stewards for their last count, and takes the middle one of a quorum's answers.

The tree's plain size would refuse every second `add` of a folder that fills half the quota. To weigh every tree exactly would read and compress it once more. So only a tree whose plain size does not fit is weighed.
The count lacks up to two heartbeats of writes, which is all of the last `add` in a script. So each answer has its age, and `add` waits for a newer one if that much time at 1 Gbit/s could change the outcome.
Members could give a fresher count, but the client would have to ask every cohort.

## What is left

- A collection without a quota has no limit in a cohort either. `invite` once made those by default; now it requires a quota, and stewards can vote one onto a collection that has none. They cannot lower one, since an owner has planned on it. Also, each collection of one owner has its own 64 MiB.
- A new member inherits superseded proposals only after its term has opened, so [until then it does not know their weight](bugs/store-15.md).
- A collection overshoots by what it can write before it is counted.
- A writer who aims at the cohorts that the census trims can hide their limits from it: 32 of them at 40,000 peers, which is about 2 GB and a thousandth of its quota (calculated).
- A proposal that is sent to fewer than t members escapes the census, until a handover spreads it. Each of them still stops at one quota.
- A half-voted write at the edge can hold up a prune of that block, since a conditional write must finish it first. That takes [a silent or lying member](bugs/writes-12.md).
