# Anchoring: why believe signers who have all left?

**What ships.** A proof carries the charter of the cohort that signed it, and a path from that charter to an epoch that the stewards signed. Charters expire, and every holder has its proofs stamped into a later epoch, which shows that they existed in time.
So anyone with the genesis file can check a proof, however long ago its signers left. A valid proof that missed its stamp is kept, served and reported as *unanchored*.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

At 5% rotation an hour, 29% of a cohort is left after a day and none after a week. A year-old proof is signed by strangers. Two questions hide in that:
*were they the cohort*, and *did they sign at the time*, rather than later, when their keys had nothing to lose.

## What others do

We read abstracts and excerpts of these, and know the rest from memory.

- **Overlap with today's cohort.** The obvious rule, and the one that strands every old block. Optimystic logs the overlap and never acts on it, which leaves it with
  no anchor at all: any fresh keys can certify anything.
- **A signed history of membership.** Rodrigues, Liskov and others, *Automatic Reconfiguration for Large-Scale Reliable Storage Systems* (2012): a Byzantine-tolerant membership
  service issues a sequence of views, and quorums carry state from each to the next. This is our shape. It answers the first question only.
- **A chain of cohorts, each signing the next,** as MaidSafe's section keys did. No stewards, but a proof grows by a link with each rotation: some 3,000 a year for one cohort.
- **A trusting period.** Tendermint's light clients and proof-of-stake's "weak subjectivity" believe signers only while they have something at stake. Our charters' expiry is this.
- **Forward-secure keys** (Pixel, Algorand) are erased after use. That stops a thief, but not a member who was bad all along and kept a copy.
- **Timestamping.** Haber and Stornetta (1991), OpenTimestamps, and Babylon for proof-of-stake checkpoints: hash many records into one root and publish it where it is hard to rewrite. This answers the second question.
- **Logs and root rotation.** RFC 6962 gave us the tree, and TUF the idea that each set of root keys is signed by the one before.
- **Commit certificates.** In PBFT and HotStuff a first-round certificate is only a lock. Ours is the same, which is why a write needs a second round before it is saved. FastPay and Sui show the cost of voting once
  without a way out, a locked object; we burn the revision number and move on.

## Options

| | bytes after a year | signatures to check | stops backdating | a write waits for the ledger |
|---|---|---|---|---|
| chain of cohorts | about 2.7 MB (calculated) | about 15,000 | no | no |
| charter in a signed epoch | 1,434 and a path | 9 | no | no |
| every commit in the ledger | similar | 9 | yes | yes, 8,000 times a second |
| **charter, expiry, and a stamp later** | 2,122 (simulated) | 12 | yes, once stamped | no |

After a simulated year of hourly epochs, the first day's proof was 2,122 bytes and a day-old one 2,127.

## What we chose, and its price

The last, with the cheap form of forward security as well: voting keys live only in memory. A proof that missed its stamp, because its only holder went offline, cannot be told from a backdated
one. Refusing it would break the promise to the lone holder, so it is accepted as **unanchored** and reported. Revisions order by term first, so the worst that a forger can do is add to the end of a block that nobody has written since.

## Changes from the first design

- **Reconcile compares "unanchored", not "stamped".** Each holder stamps on its own timer, so with a "stamped" bit in the fingerprints, healthy neighbours would differ on every write of the last few minutes
  and spend their time swapping stamps. The bit we use is set only when a charter has expired without one. Stamps then travel only when somebody needs one.
- **Retired stewards.** The first idea was that after any change of council, an old epoch needs a path to the succession. That would have turned every exported proof unanchored on the day that one steward of four was replaced.
  But an epoch signed by more *serving* stewards than can be bad is genuine without any path. So proofs stay anchored until nearly all of their signers have gone.
