# Anchoring: why believe signers who have all left?

**What ships.** A proof carries the charter of the cohort that signed it, and a path from that charter to an epoch that the stewards signed. Every holder has its proofs stamped into a later epoch.
That epoch also commits to a *horizon* for every block, which is the oldest term still open to stamps, and the ledger raises it when t later members have had all that they took over stamped.
So anyone with the genesis file can check that a proof existed before its signers retired, with no clock. A proof with no stamp is *undated*. One that missed its stamp is kept, served and reported as *unanchored*.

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
- **A trusting period.** Tendermint's light clients and proof-of-stake's "weak subjectivity" believe signers only while they have something at stake. Our first design, in which charters expired, was this.
- **Forward-secure keys** (Pixel, Algorand) are erased after use. That stops a thief, but not a member who was bad all along and kept a copy.
- **Timestamping.** Haber and Stornetta (1991), OpenTimestamps, and Babylon for proof-of-stake checkpoints: hash many records into one root and publish it where it is hard to rewrite. This answers the second question.
- **Logs and root rotation.** RFC 6962 gave us the tree, and TUF the idea that each set of root keys is signed by the one before.
- **Commit certificates.** In PBFT and HotStuff a first-round certificate is only a lock. Ours is the same, which is why a write needs a second round before it is saved. FastPay and Sui show the cost of voting once
  without a way out, a locked object; we burn the revision number and move on.

## First choice: stamps

These figures are from `b1b6fac` or an earlier commit.

| | bytes after a year | signatures to check | stops backdating | a write waits for the ledger |
|---|---|---|---|---|
| chain of cohorts | about 2.7 MB (calculated) | about 15,000 | no | no |
| charter in a signed epoch | 1,434 and a path | 9 | no | no |
| every commit in the ledger | similar | 9 | yes | yes, 8,000 times a second |
| **charter, and a stamp later** | 2,122 (simulated) | 12 | yes, once stamped | no |

We took the last, with the cheap form of forward security as well: voting keys live only in memory. A proof that missed its stamp, because its only holder went offline, cannot be told from a backdated
one. Refusing it would break the promise to the lone holder, so it is accepted and reported. Revisions order by term first, so the worst that a forger can do is add to the end of a block that nobody has written since.

## Second choice: when is a stamp too late?

Up to level 4 the answer was "after the charter's expiry", 14 days from its issue. We studied that as a problem of [clocks](clocks.md), and twice concluded that it had no fix, since a true outage and a wrong clock want opposite expiries.
The wrong guess was that it is about clocks at all. Most charters are replaced within hours, so [their members could backdate](bugs/stewards-21.md) for nearly 14 days with every clock right.
The ledger knows when a term is over. The difficulty is to tell an offline verifier, when stewards see only the roots of batches. Only the last of these was built.

| option | verdict |
|---|---|
| A shorter expiry | It narrows the window, and turns every longer outage of the stewards into lost anchors. |
| One horizon for the whole network, in each epoch | It is the oldest open term anywhere. A quiet cohort keeps its term for a week, and one that is stuck would keep all others open. |
| Peers name the cohort of each root, and the ledger judges it | Up to 68,000 entries in each of twelve folds every ten minutes, where there is now one. About 30 MB of blocks in that time (calculated). |
| The next charter says that the last is closed | Closing comes in the middle of a term, so it would cost a second handover each time. |
| A leaf for each term as it closes, fetched afterwards | No proof is anchored until its term has ended, and each must be amended twice. |
| Stewards sign "still open" outside the ledger | Another quorum of signatures in each stamp, which needs a stamp of its own to outlast its council. |
| **Each epoch with stamps has the root of all horizons** | Stamps stay blind, and gain one path and no signature. |

The table of horizons is a tree in the shape of the prefixes, apart from the cohorts. Our first sketch kept one term in each cohort, and a merge then had to take the lower of two, which reopens terms.
With 65,536 entries it takes 328 KB in a snapshot, and raising one takes 10 µs (`BenchmarkRaise`, on a busy machine). Its nodes never change, so a steward keeps an epoch's table by a pointer.
The path adds 32 bytes for each doubling of the cohorts. In one cohort, a year-old proof has 2,227 bytes and a day-old one 2,232 (`TestFirstDaysProofVerifiesAfterAYearAtNoGreaterCost`).
A store shares a stamp's anchor among the proofs of one cohort in a batch, where it was among the whole batch. We have not measured what that costs a peer with few writes in many seats.

### Who closes a term

| rule | verdict |
|---|---|
| A timer in the ledger, from when the next term is ready | It needs no message. But peers that cannot get their stamps in that time lose them for good. |
| One more step of a member's readiness | Readiness begins anew in each term, so a liar that restarts every few minutes keeps every term open. |
| **t members report, and a report stays with its seat** | Liars can neither hasten it nor, up to n − t of them, hold it up. |

A member waits a handover's time before the pass that it reports, because a write can be saved in a later term. One that takes over four fifths of that is saved all the same, but its writer is not told that it is anchored. The wait also gives every running holder a round of stamps.
It is most of the half hour for which former members can still sign. A gap holds the horizon still, for up to a write-off time, since the missing members' proofs are still wanted.

A member that slept through the closing finds its stamp too late. To mark its proofs unanchored, and let reconcile bring the stamps, would make a false finding at nearly every return. So it asks its cohort first.

### Proofs with no stamp

A forger need not ask for a stamp, so offline a bare proof can never be anchored. We call it undated at any age, since "too old" would need a clock.
A reader can do better, because heads carry the horizon. Without that, a liar could cut the late stamp off a forgery and pass it as young, and every read just after a write would be undated.
This is as good as the reader's route: t former members who can make it take their charter for the present one can make a forgery both fresh and anchored, until that charter expires. They cannot give it a stamp.
`move` has no stewards to ask, so it takes an undated proof only from the newest term, or from a gap that is still open.

At first the store ranked an undated side of a fork with a stamped one. `TestRetiredKeysNeverPassAsAnchoredNorOutrankALaterTerm` then read the forgery, which had the lower hash.

### In the simulator

The judge requires that an honest peer has a stamp for each saved revision when its term closes, and that a fresh read finds a saved revision anchored.
In 2,000 new seeds and 60 contests, the terms of about 8,500 saved revisions closed, with no violation. When we let one member close a term, before it had stamped anything, 150 seeds gave 117 violations.
The simulator has no forger who keeps old keys. That side is tested in the ledger, and on real peers in `e2e`.

### What stays of the old rule

The top bit of a charter's expiry says that it closes. No older charter has it, and the stewards sign it, so every older proof keeps its verdict and none can be passed off as older.
Raising the level replaces all charters at once, but their members can backdate until they expire. The ledger's care over dates could not be deleted: old blocks replay through it, and expiry still bounds leases and a reader's trust in a route.

## Smaller decisions

- **Reconcile compares "unanchored", not "stamped".** Each holder stamps on its own timer, so with a "stamped" bit in the fingerprints, healthy neighbours would differ on every write of the last few minutes
  and spend their time swapping stamps. The bit we use is set only when it is too late for one. Stamps then travel only when somebody needs one.
- **Retired stewards.** The first idea was that after any change of council, an old epoch needs a path to the succession. That would have turned every exported proof unanchored on the day that one steward of four was replaced.
  But an epoch signed by more *serving* stewards than can be bad is genuine without any path. So proofs stay anchored until nearly all of their signers have gone.
