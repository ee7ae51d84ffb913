# Protocol code without I/O, and the simulator

## The problem

The protocol had been checked only as a model of one block, which left out crashes in handover, leases, splits, stamps, write-off, drift and malicious writers. A model also is not the code.
We wanted the shipped code under a seeded simulator.

## Options

- **Events in, effects out,** as etcd's raft does. A conditional write is four rounds with retries at each; as a state machine, its order would be spread over a dozen cases.
- **Goroutines under a fake clock.** Ordinary code, but the scheduler's choices cannot be replayed from a seed.
- **Sequential functions over one small interface** (`rpc.Link`: ask, next answer, now), run as coroutines by the simulator and on a channel by the product.

We took the third. A write reads from top to bottom, and a seed replays exactly. We built only this one.

## Rules that changed while we wrote them down

- **Seq comes from the clock.** With "last known plus one", any block written by someone else in this term costs a refusal, and a second upload of up to 7 MiB. Safety does not depend on the clock.
- **Answers carry a head, not a proof.** Seven proofs are 14 KB for a 4 KB block. A higher claim costs one more round trip, and a liar who makes one is not waited for again.
- **A retry compares with its first attempt, not its last.** Attempt one may be proven where nobody can see; attempt two may then lose its revision to another writer. Judged against the last attempt, that was a "conflict" for a write that had taken effect.
- **A reserved vote is signed again.** If naming the reservation were enough, a liar could get someone else's proposal voted in at the reserved revision, and a third writer could then finish the conditional one on top of it.
- **Handover copies pending proposals before proofs.** The other way round, one that is proven between the two steps is in neither list.
- **Closing a term needs no signature.** The connection is authenticated, and a liar has the key anyway. A clean stop leaves a note in the store.
- **A cold writer asks first** whether the term is open. It costs a round trip, and turns "unknown" into "refused" when the cohort is down.

## What the simulator taught us

It passed its first 3,000 seeds, apart from one where its own test for "repair is over" was wrong (see [review.md](review.md)). That was worth little: it also passed with two of three bugs planted.

| planted bug | violations in 200 seeds: random faults | with the adversary below |
|---|---|---|
| reservations not honoured | 12 | 9 |
| pending proposals not carried over | 0 | 11 |
| a closed term stays open | 0 | 2 |

Our wrong guess was that more random load finds more. It finds less: each write covers up the state that the last one left. What worked was directing the luck.

- *Dormancy*: a writer gets a proof from the barest quorum and vanishes, its voters retire, and only then does anyone write.
- *Schism*: at a handover, t old members are kept from the stewards while their leases last, and clients are sent to each side in turn.
- *Flattery*: liars vouch for whichever term the caller believes in, and hide newer charters. Until they did, our liars were helpfully showing clients the way.

The bugs are planted in the real source by a compiler overlay, so the product has no switches for them.

## What it does not cover

Handlers run atomically, so races inside one peer are left to the race detector and the lab. The stewards are one machine, and a small stand-in does `membership`'s job. Pruning and tombstones are not in its workload.
[mutations.md](mutations.md) says which rules it can see broken, and which are left to other tests.

## A million seeds

| run | seeds | failed | why |
|---|---|---|---|
| first | 1,008,000 | 27 | 23: faults wiped every honest copy while the acknowledgements were on their way, and the judge excused only writes that had returned. 4: the stand-in for `membership` did not follow a prefix that split twice. |
| second | 1,008,000 | 5 | Our correction of the judge looked for holders after a wipe's power cut, not before. |
| third | 882,000 | 0 | The same seeds, less 126,000 on machines that ran out of time. |
| fourth, at `9025e04` | 1,000,000 | 0 | Seeds from 2,000,001, with [a stricter judge](mutations.md). |
| fifth, at `f170117` | 1,000,000 | **2** | Seeds from 5,000,001, after two changes to the ledger. See below. |
| sixth, at `1ae0b42` | 1,000,000 | 0 | Seeds from 8,000,001, with both fixed, and a judge that also checks syncs and releases. |
| seventh, at `82a2579` | 1,000,000 | 0 | Seeds from 11,000,001, after incomplete terms began to open early. The judge now times the grace period too, and liars forge orders to prune. |

Both failures of the fifth run were faults of ours. They replay at `77db251`, and pass with their fixes on top of that commit.

**5937647 lost a saved revision.** In a cohort of four, the member that had missed a write fetched it by repair at 22.1 s. Repair synced once for each page of revisions,
and the page was waiting for another supplier's answer. At 23.5 s the other three disks were wiped, and at 26.8 s the power was cut, with the last copy still not on disk.
No acknowledgement or receipt had rested on that copy, so no rule of ours was broken. But the peer had been showing it to others for 4.7 s, and one honest holder is meant to be enough.

| option | why, or why not |
|---|---|
| Let the judge count only copies that are on disk | It would pass the seed, and lose the revision all the same. |
| Sync every second in the background | That shortens the window, and does not close it. |
| Have the store sync whenever a copy becomes whole | An acknowledgement would wait for two flushes. |
| **Whoever completes a copy syncs before waiting for anything else** | A fetch still shares one flush among the answers that have already come. |

Reading the code for that rule, we found five more places that broke it: a pulled proof that meets its pending bytes, an audit, an offer that fails half way, and bytes that come after their proof, in a vote or in a handover.
The judge no longer waits for three wipes to show one up: it refuses any power cut that takes a whole copy. On the old code that gave 20 violations in 2,000 seeds, where the loss itself had taken two million.

**In 5986568 a former holder kept a copy for two minutes,** offering it all the while to a term that had ended. A search for a route stopped once f + 1 nodes had shown none newer.
But a former member shows for ever the charter that unseated it, and two such peers were always asked first. Now only a route's own members, and stewards, can vouch for it.

After those fixes we ran some 380,000 seeds, nearly all from 6,000,001 and 7,000,001, on each new commit as it came. Nearly half had a schedule, not kept, with many more wipes and handovers.
One of that kind failed, and [the judge was wrong](release.md#what-it-does-not-promise) there; someone else checked the correction.

Of the failures in the first two runs, none was a fault of the protocol. Each change to the judge was checked by someone else, who tightened the first: see [review.md](review.md). The order of audits changed after the third run.
Each fuzz test ran for ten minutes and found nothing: the 24 that there were then, and all 27 beside the fourth run, the sixth and the seventh.

## A cheaper seed

We wanted to run the million again on one machine, so we wanted a seed five times cheaper, and to play out exactly as before. We got one and a half.

Our wrong guess was that signatures were most of it. Ed25519 and the beacon together were about 22%. The rest is flat: a seed is some 16,000 events, 2,700 requests and 19 MB of allocation,
spread over the codec, the store, handover and repair, which are the code under test.

| `lanternlab sim --seeds 400`, on one core of a busy machine, in turn | CPU-ms a seed, from seed 1 | 401 | 801 | core-hours a million (extrapolated) |
|---|---|---|---|---|
| before | 72 | 66 | 67 | 19 |
| **after** | 48 | 46 | 45 | 13 |
| after, with signatures faked by an overlay (not kept) | 37 | 33 | 35 | 10 |

The machine matters as much: the old code also measured 92 ms when its neighbours were busier.
The tallies of those 1,200 seeds are the same in all three rows. For 200 seeds we also compared before and after by the whole trace, the last epoch's hash and the next random number. The judge was not touched.

What we kept, with its share of the first profile:

- The beacon's shares (6%) depend only on the genesis, of which the simulator has 16. The ledger now remembers them, which also spares a steward judging each one twice.
- Transactions (6%) are checked with the tables that votes already had.
- A queue of events without `container/heap` and without a closure for each, and one buffer to encode messages in. Every message is still encoded and decoded.
- Keys, invitations and routes are made once. `CheckCharter` hashed its charter twice.
- The collector waits for 17 times the live heap, not 5: about 10% in two noisy pairs of runs. 65 times was not clearly better.

What we dropped:

- Remembering signed transactions across seeds: 18 of a seed's 78 hit, because store ids, serials and stamps differ.
- Growing each coroutine's stack at once, and profile-guided compilation: about 2% each.
- Faking signatures. It gains a quarter, and the run would no longer be of the shipped code.
- Shorter runs, fewer peers or slower polling. They are other seeds, and weaker ones.

A long run prints each violation when it is found, counts a panic as one, and says every 30 s up to which seed it is done. `--seed S --seeds N` splits it, or resumes it.
