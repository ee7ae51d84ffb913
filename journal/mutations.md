# Breaking each safety rule, to see who notices

**What ships.** [The simulator's](protocol-shape.md) judge looks inside the members. It refuses any state from which a client *could* be told something wrong, and it watches every release of a copy, whether or not harm follows.
Each rule that no seed can see has a test of its own. `TestPlantedBugsAreCaught` keeps a few bugs planted in the real source, by a compiler overlay, and insists that the simulator finds each.

The survey below was made on commits up to `753a175`, when the simulator had a stand-in for membership and one steward. The same seeds play out differently now, and we have not repeated it.

## The problem

We added a rule that lets an incomplete term open as soon as the missing members' leases have ended. With that rule replaced by `true`, the simulator still passed.
So it did with seven other breakages of leases, in 304 seeds each, and even with leases that never end. A million seeds say nothing about a rule that no seed can see.

## Options

| option | why, or why not |
|---|---|
| Direct the clients better. | A stale read needs a write on one side and then a read on the other, in the moment when both have a quorum. We did not try this. |
| **Let the judge look into the members.** | Whenever a term opens or a write is saved, it asks what the worst client could be told. No luck is needed. |
| A test with scripted members for each rule. | It finds only what its author thought of. We took it for whatever the seeds still missed. |

So [the judge](../internal/lab/sim/oracle.go) refuses these three states, counting liars as saying whatever is worst.

1. A term has a quorum while a later one is open at an honest member.
2. A quorum of an open term lacks a saved revision, and no gap says so.
3. A quorum of an open term shows nothing as high as a proposal that can be proven.

We also added three faults. The ledger may believe members silent while they still get leases. Old members may turn other peers away, so that no handover can close their term. And members' word that they are ready may be lost.
A seed cost what it had: 52, 50 and 48 CPU-ms, against 52, 51 and 52 (measured).

## What catches what

We broke each of 57 rules, and ran seeds 1 to 304. These 29 were caught. The last column has the first seed that failed, for each breakage in the row.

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

The other 28 got through those seeds. Each fails a test of its own package, and a star marks the tests that we had to write, for 17 of them.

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

## Letting the seeds see release

The seeds saw none of repair's eight rules. The judge asked only that one honest copy be left, and a copy that is dropped too soon is hardly ever the last. So it now [watches each release](../internal/lab/sim/custody.go).

- For each copy that is dropped, t members of one open term must really have had one as good when they were asked.
- The grace period must have passed, by the holder's own clock.
- No peer may give a vote, an acknowledgement or a receipt, or say that it is ready, with anything unsynced.

Liars now also claim to hold everything, and pass off another peer's receipts. In one seed of eight, the whole cohort tells a former member that its copy was pruned, and forges the order. A thousand seeds make 11,212 releases.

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
| no grace; half of it; none for proposals | 2; 2; 11 |
| an order to prune is not verified; is not even asked for | 5; 5 |
| a copy is dropped though it has gained bytes or a stamp since the members were asked | none of 4,000; `ReceiptsForAProofAlone…` tests it |
| a seat that comes back does not start the grace again | none of 1,000; `ASeatThatComesBack…` tests it |

## Two holes that listing the rules showed

No seed had hit either of them.

**A source that lost its disk in the middle of a handover still counted.** A new member learned a source's store id once, and trusted it for all later requests. With f liars beside that source, it could be ready without a saved revision. A test with real members showed this at once.
Asking for the id again at the end would add a round trip to every handover. Instead each request names the store that it is meant for, and any other store refuses.

**A lease could span a change of stewards.** A quorum of the old council could be one liar and two honest stewards who are cut off and have not seen the change. Members who heard only those three would go on in the old term.
Now a steward grants no lease from just before it signs a succession, and afterwards none to a peer that does not know of it. The price is a heartbeat or two without renewal at each change. We found this by reasoning, and have not reproduced it.

## Our wrong guess

We took a million green seeds for evidence about every rule that they ran. They were evidence only about the rules whose breaking the judge could see, which were about half.
