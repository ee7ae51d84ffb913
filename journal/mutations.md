# Breaking each safety rule, to see who notices

## The problem

A new rule lets an incomplete term open as soon as the missing members' leases have ended. With that rule replaced by `true`, the simulator still passed.
So it did with seven other breakages of leases, 304 seeds each: even with leases that never end. A million seeds say nothing about a rule that no seed can see.

## Options

- **More directed clients,** as with the schism. A stale read needs a write on one side and then a read on the other, in the moment when both have a quorum. Not tried.
- **Let the judge look into the members.** Whenever a term opens at a member or a write is saved, it asks what the worst client could be told. We took this.
- **A test with scripted members for each rule.** It finds only what its author thought of. We took it for whatever the seeds still missed.

The judge now also refuses three states, whether or not any client meets them ([`oracle.go`](../internal/lab/sim/oracle.go)). Liars count as saying whatever is worst.

1. A term has a quorum while a later one is open at an honest member.
2. A quorum of an open term lacks a saved revision, and no gap says so.
3. A quorum of an open term shows nothing as high as a proposal that can be proven.

It also refuses a store that takes a new id after a mere power cut. There are three new faults.

- *Slander*: the ledger has members on record as silent, while they get leases.
- *Apart*: old members turn other peers away, so that no handover can close their term.
- *Deafness*: members' word that they are ready is lost, so that the ledger gives up terms that work.

A seed costs what it did: 52, 50 and 48 CPU-ms, against 52, 51 and 52 before (measured, 400 seeds each, side by side).

## What catches what

Each of 57 rules was broken by a compiler overlay, and run through seeds 1 to 304. The seed is the first that failed, as of that day's playouts.

| package | what was broken | seed |
|---|---|---|
| cohort | a missing term is always powerless; is so with t − 1 out | 3; 21 |
| | the time that the stewards name is not waited; the stewards forget their grants | 3; 3 |
| | old leases are not waited out; are for only three quarters of a lease | 3; 14 |
| | a lease never ends; a term is open before its handover | 2; 7 |
| | a member says that it has closed when it has not | 1 |
| | t − 1 sources will do; sources count unmerged; their proofs are not pulled | 1; 13; 31 |
| | only the last term is merged; every handover is called whole | 260; 170 |
| | no sync before an acknowledgement | 35 |
| | two votes at one revision; a vote below an earlier one | 7; 5 |
| | a promise hides the pending proposal | 6 |
| quorum | fresh on t − 1 heads; on heads not open; on heads that claim more | 89; 14; 77 |
| | the floor is not checked; nor are the bytes | 99; 2 |
| | t − 1 acknowledgements; t − 1 promises | 2; 29 |
| | a write that has left is called refused; an overtaken one a conflict | 1; 25 |
| | a conditional write ignores the gap | 266 |
| ledger | a term that never got ready is the last to be merged | 3 |

That is 29. The other 28 got through those seeds, and each fails a test of its own package. A star marks the 17 for which we wrote one.

| package | what was broken | test |
|---|---|---|
| cohort | one steward's word ends a lease | `AnIncompleteTermOpensOnce…` |
| | no sync before a vote; before a term opens | `WhatAMemberVouchesFor…` * |
| | a restarted member takes up its old term | `ARestartedMember…` * |
| | a source with a new disk counts | `AMemberThatLosesItsDisk…` * |
| | crashed sources count at once; a term that is not shown is not waited out | `AHandoverWaitsOut…` * |
| | the term is not checked again after a vote's sync | `ATermThatClosesMidRequest…` * |
| | a vote under another charter; an acknowledgement without the bytes | `AMemberVotesOnlyUnder…` * |
| | an unsigned vote at the reserved revision; a promise gives way to a lower one; any proof releases it | `APromiseHolds…` * |
| quorum | heads of another term count; so do acknowledgements that are not open | `OnlyTheWordOfT…` * |
| | a read is fresh in spite of the gap | `AnIncompleteTermVouches…` * |
| | a block is absent in spite of the floor | `ABlockThatAClientHasSeen…` * |
| repair | t − 1 receipts; receipts unchecked; of any standing | `NothingIsReleasedWithout…` |
| | no sync before a receipt | `AReceiptSurvivesAPowerCut` |
| | receipts outlive their term | `ReceiptsDieWithTheirTerm` |
| | proposals are dropped with too few open; under an incomplete term * | `StrayProposalsWait…` |
| | an order to prune is not verified | `AStrayIsNotDroppedFor…` |
| ledger | ready on t − 1 members; a second gap forgets the first | `InvariantsHoldThroughChaos…` |
| | healed on t − 1 | `GapHealsOnceT…` |

The seeds saw none of repair's eight. The judge asks only that one honest copy be left, and we suppose that the cohort has nearly always copied a revision by the time that it is released.

## Letting the seeds see release

A copy that is dropped too soon is hardly ever the last, so waiting for a loss does not work. The judge now watches each release ([`custody.go`](../internal/lab/sim/custody.go)).

- When a holder's question reaches a member, the judge notes whether that member's term is really open, and what its store really has.
- For each copy that then goes, t such members of the newest term that the holder was shown must have had one as good. For each proposal, t must have been open, liars included, in a complete and later term.
- No peer may give a vote, an acknowledgement or a receipt, or say that it is ready, with anything unsynced. We first thought of opening a crashed copy of the disk each time; asking whether a sync has anything to do is simpler.

Liars used to say that they had nothing. Now they also claim everything, and pass off another peer's receipts. The faults needed no change: 1,000 seeds make 11,212 releases, 1,310 of them before the faults end.
A seed costs 56, 56 and 50 CPU-ms, against 54, 54 and 52 (measured on a busy machine, 400 seeds each, in turn).

| what was broken | first seed to fail |
|---|---|
| t − 1 receipts; receipts unchecked; of any standing | 20; 6; 6 |
| a receipt does not name its member | 33 |
| the members need not have the bytes; nor the stamp | 20; 880 |
| receipts outlive their term | 8 |
| proposals are dropped with t − 1 open; under an incomplete term | 3; 3 |
| no sync before a receipt; before a vote; before a term opens | 7; 1; 1 |
| a pull does not sync a copy that it completes; a fetch syncs only at the end of its page | 55; 3,696 |
| a pruned stray is never dropped; an order prunes all below itself | 2; 31 |
| a copy is dropped though it has gained bytes or a stamp since the members were asked | none of 4,000 |

The last row now has a test of its own, `ReceiptsForAProofAlone…`. The row above it came later: no simulated client had ever ordered a prune, and now those of one run in five do.
The judge lets a revision go only if an order that covers it can be proven, and former holders must still be rid of it in time. That found no bug.

Two rules were still out of sight. The judge now notes when each peer last had a seat, by its own clock, and times the grace period from that.
Orders to prune were harder: a holder asks for one only when t members call its copy pruned, and at most f lie. But a copy must outlast any number of liars, so in one seed of eight the whole cohort bluffs each former member once, and forges the order.
Our first bluff also went to members that were looking for bytes, and so never ended; two seeds failed for that fault of the test's. Neither check takes a random draw, so the other seeds play out as before. Seeds 1 to 12,000 passed, and so did 20,000 more with the bluff in every one.

| what was broken | first seed to fail |
|---|---|
| no grace; half of it; none for proposals | 2; 2; 11 |
| an order to prune is not verified; is not even asked for | 5; 5 |
| a seat that comes back does not start the grace again | none of 1,000; it now has a test, `ASeatThatComesBack…` |

The sync of a copy that a handover completes had no test either, and now has `ACopyThatAHandoverCompletes…`.

## A hole, found by reading

Listing the rules, we saw that a handover learned a source's store id once, when it closed, and trusted it for all the requests that followed.
A member that came back with an empty disk between two of them was counted among the t, having handed over nothing. With f liars beside it, a new member could be ready without a saved revision.
Newcomers who pull at the pace of repair leave long pauses between requests. No seed had hit it, but a test with real members did at once.

We could have asked each source for its id again at the end, which adds a round trip to every handover. Instead each request names the store that it is meant for, and any other refuses.

## A lease across a change of stewards

A peer counts its lease by the council that it knows. Just after a change of stewards, a quorum of the old council could have been one liar and two honest stewards who are cut off and have not seen the change,
while the new council issues a charter. Members who hear only from those three would go on in the old term. We found this by reasoning and have not reproduced it: the simulator's stewards are one machine.
It is closed by `ledger.MayLease`: a steward grants no lease from before it signs a succession, and afterwards none to a peer that does not know of it. Any quorum of the old council has an honest signer in it.
The price is a heartbeat or two without renewal at each change.
