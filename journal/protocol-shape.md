# Protocol code without I/O, and the simulator

**What ships.** Everything under [`internal/protocol`](../internal/protocol) is written as sequential functions over two small interfaces. `rpc.Link` asks, takes the next answer and tells the time. `rpc.Task` starts background work and sleeps.
The product runs them on goroutines and sockets. [The simulator](../internal/lab/sim) runs the same functions as coroutines in virtual time, so a seed replays exactly.
[A test](../layout_test.go) forbids clocks, goroutines, files, sockets and global randomness in the protocol.

A simulated peer is the real dispatch, membership, cohort, repair and store. There are four stewards, each with its own copy of the real ledger and the real code that grants leases. They crash, fall behind and lie, and in one run of five a writer is revoked. In one of 23, peers have slow processors behind the real fair queue, and narrow uplinks, and a crowd overloads them.

## The problem

The protocol had first been checked as a model of one block, which left out crashes in handover, leases, splits, stamps, write-off, drift and malicious writers. A model also is not the code.

The first simulator ran the real cohort and repair, but stood in for membership with 130 lines of its own, against one steward. So no seed could see a lease counted wrongly, a steward that was behind, or a revocation.
The stand-in had bugs of its own, too: four of the first 27 failing seeds were its fault.

## Options

- **Events in, effects out,** as etcd's raft does. A conditional write is four rounds with retries at each. As a state machine, its order would be spread over a dozen cases.
- **Goroutines under a fake clock.** That is ordinary code, but the scheduler's choices cannot be replayed from a seed.
- **Sequential functions, run as coroutines.** A write reads from top to bottom, and a seed replays exactly. We built only this one.

Membership had been left out because it needs more than a link: it starts background work, cancels handovers and is woken by news. Those three things are `rpc.Task`, which is 100 lines.
With it, membership and repair lost their channels and contexts and kept their logic.

| measured | with the stand-in (`3cfcf82`) | whole (`ddfec05`) |
|---|---|---|
| CPU-ms a seed, on a busy machine | 58 | about 100 |
| statements of `membership` that the simulator's tests run | none | 89% |
| of `cohort`, `quorum` and `repair` | not recorded | 91%, 86% and 86% |
| planted bugs that the tests must catch | 5 | 8 |

    go test ./internal/lab/sim -short -coverpkg=./internal/protocol/... -coverprofile=cover.out

## What it found

The ninth seed of the whole simulator found a bug in membership. A peer that was leaving, and had restarted, never told the ledger its new voting key. Three such peers in one cohort kept every new term from opening, for good.
The stand-in had always enrolled the key.

The earlier simulator had these long runs:

| run | seeds | failed | why |
|---|---|---|---|
| first | 1,008,000 | 27 | 23: faults wiped every honest copy while the acknowledgements were on their way, and the judge excused only writes that had returned. 4: the stand-in for `membership` did not follow a prefix that split twice. |
| second | 1,008,000 | 5 | Our correction of the judge looked for holders after a wipe's power cut, not before. |
| third | 882,000 | 0 | The same seeds, less 126,000 on machines that ran out of time. |
| fourth, at `9025e04` | 1,000,000 | 0 | Seeds from 2,000,001, with [a stricter judge](mutations.md). |
| fifth, at `f170117` | 1,000,000 | **2** | Seeds from 5,000,001, after two changes to the ledger. See below. |
| sixth, at `1ae0b42` | 1,000,000 | 0 | Seeds from 8,000,001, with both fixed, and a judge that also checks syncs and releases. |
| seventh, at `82a2579` | 1,000,000 | 0 | Seeds from 11,000,001, after incomplete terms began to open early. The judge now times the grace period too, and liars forge orders to prune. |

Both failures of the fifth run were faults of the protocol. They replay at `77db251`.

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

## Rules that changed while we wrote them down

- **Seq comes from the clock.** With "last known plus one", any block written by someone else in this term costs a refusal and a second proposal, which then meant sending up to 7 MiB again. Safety does not depend on the clock.
- **Answers carry a head, not a proof.** Seven proofs are 14 KB for a 4 KB block. A higher claim costs one more round trip, and a liar who makes one is not waited for again.
- **A retry compares with its first attempt, not its last.** Attempt one may be proven where nobody can see; attempt two may then lose its revision to another writer. Judged against the last attempt, that was a "conflict" for a write that had taken effect.
- **A reserved vote is signed again.** If naming the reservation were enough, a liar could get someone else's proposal voted in at the reserved revision, and a third writer could then finish the conditional one on top of it.
- **Handover copies pending proposals before proofs.** The other way round, one that is proven between the two steps is in neither list.
- **Closing a term needs no signature.** The connection is authenticated, and a liar has the key anyway. A clean stop leaves a note in the store.
- **A cold writer asks first** whether the term is open. It costs a round trip, and turns "unknown" into "refused" when the cohort is down.

## Our wrong guesses

**That more random load finds more.** It finds less, because each write covers up the state that the last one left. The first simulator passed 3,000 seeds, and also passed with two of three bugs planted.

| planted bug | violations in 200 seeds: random faults | with the adversary below |
|---|---|---|
| reservations not honoured | 12 | 9 |
| pending proposals not carried over | 0 | 11 |
| a closed term stays open | 0 | 2 |

What worked was directing the luck.

- A writer gets a proof from the barest quorum and vanishes, its voters retire, and only then does anyone write.
- At a handover, t old members are kept from the stewards while their leases last, and clients are sent to each side in turn.
- Liars vouch for whichever term the caller believes in, and hide newer charters. Until they did, our liars were helpfully showing clients the way.

We made the same mistake again with four stewards. With stewards that crashed at random moments, a steward that forgets its leases was first caught by seed 1,789. Crashing them just as a term is cut off made it seed 17.
A lease on the word of two stewards went unseen in 2,000 seeds while the lying steward simply stopped. It now takes part in consensus and lies only to peers, while another falls behind, and seed 8 catches that.
The bugs are planted in the real source by a compiler overlay, so the product has no switches for them. [mutations.md](mutations.md) has many more.

**That signatures were most of a seed's cost.** They were about 22%, and the rest is spread over the code under test. Remembering pure functions across seeds, and a leaner queue of events, took a seed from 68 to 46 CPU-ms.
Faking signatures would have gained a quarter more, but the run would no longer be of the shipped code. Shorter runs and fewer peers are only weaker seeds.

## A folder for each side

`internal/protocol` had 22 packages in one list, and `repair` had 47 files that were all methods of one type. The packages now lie under `client`, `peer`, `steward` and `common`, and `repair` has a package for each job around a small `core`.
The step changed no behaviour: four seeds of the simulator gave the same traces before and after the split.

We weighed three folders without `common`, but nine packages belong to no one side. And we weighed new names alone for `repair`'s files, which would have left every job free to reach into every other.
A peer also reads and surveys, so `peer` imports `client`, and the test of the layout forbids the reverse. The cost is that `core` exports what was private.

## What it does not cover

Handlers run atomically, so races inside one peer are left to the race detector and the lab. The stewards' consensus is one shared log, and their audits and changes of council are not simulated.
Of the limits on load, a peer's fair queue and shaper are simulated, with a reader's hedges, throttle and concurrency limit, and repair's pacer. The transport is not, and neither are the caches for hot blocks.
