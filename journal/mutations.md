# Breaking each safety rule, to see who notices

**What ships.** [The simulator's](protocol-shape.md) judge looks inside the members. It refuses any state from which a client *could* be told something wrong, and it watches every release of a copy, whether or not harm follows.
Each rule that no seed can see has a test of its own. `TestPlantedBugsAreCaught` keeps a few bugs planted in the real source, by a compiler overlay, and insists that the simulator finds each. CI runs it, with `-planted`.

We made the survey below twice: up to `753a175`, and again once the simulator ran the real membership and four stewards. It catches all 50 breakages that it caught the first time, four of them with the additions listed below.
The seeds in the tables are from the second survey (simulated). Any change to the protocol makes them play out differently.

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

We broke each of 57 rules, and the first time ran seeds 1 to 304. These 29 were caught. The last column has the first seed that failed, for each breakage in the row.

| package | what the broken code did | seed |
|---|---|---|
| cohort | It took a missing term to be always powerless; or so with only t − 1 members out. | 19; 19 |
| | It did not wait for the time that the stewards named; or the stewards forgot their leases. | 19; 37 |
| | It did not wait out old leases; or only for three quarters of a lease. | 12; 19 |
| | A lease never ended; or a term was open before its handover. | 12; 1 |
| | A member said that it had closed a term when it had not. | 3 |
| | A handover made do with t − 1 sources; or counted them before copying; or did not pull their proofs. | 8; 8; 43 |
| | It merged only the last term; or called every handover whole. | 51; 7 |
| | A member did not sync before an acknowledgement. | 1 |
| | It voted twice at one revision; or below an earlier vote. | 17; 5 |
| | Its promise hid a pending proposal. | 2 |
| quorum | A read was fresh on t − 1 heads; or on heads of a term that was not open; or on heads that claimed more. | 1; 1; 12 |
| | It did not check the floor; or the bytes. | 13; 7 |
| | A write made do with t − 1 acknowledgements; or t − 1 promises. | 17; 53 |
| | A write that had left was called refused; or an overtaken one a conflict. | 1; 169 |
| | A conditional write ignored the gap. | 5 |
| ledger | A term that never got ready was the last to be merged. | 7 |

The other 28 got through those seeds. Each fails a test of its own package, and a star marks the tests that we had to write, for 17 of them.

| package | what the broken code did | the test that fails |
|---|---|---|
| cohort | One steward's word ended a lease. | `AnIncompleteTermOpensOnce…` |
| | A member did not sync before a vote; or before a term opened (but see below). | `WhatAMemberVouchesFor…` * |
| | A restarted member took up its old term. | `ARestartedMember…` * |
| | A source with a new disk counted toward a handover. | `AMemberThatLosesItsDisk…` * |
| | Crashed sources counted at once; or a term that was not shown was not waited out. | `AHandoverWaitsOut…` * |
| | The term was not checked again after a vote's sync. | `ATermThatClosesMidRequest…` * |
| | A member voted under another charter; or acknowledged without the bytes. | `AMemberVotesOnlyUnder…` * |
| | It gave an unsigned vote at a reserved revision; or let a promise give way to a lower one; or let any proof release it. | `APromiseHolds…` * |
| quorum | Heads of another term counted; or acknowledgements from a term that was not open. | `OnlyTheWordOfT…` * |
| | A read was fresh in spite of a gap. | `AnIncompleteTermVouches…` * |
| | A block was absent in spite of the floor. | `ABlockThatAClientHasSeen…` * |
| repair | A copy was released on t − 1 receipts; or on unchecked ones; or whatever their terms. | `NothingIsReleasedWithout…` |
| | A member did not sync before a receipt. | `AReceiptSurvivesAPowerCut` |
| | Receipts outlived their term. | `ReceiptsDieWithTheirTerm` |
| | Proposals were dropped with too few members open; or under an incomplete term. * | `StrayProposalsWait…` |
| | An order to prune was not verified. | `AStrayIsNotDroppedFor…` |
| ledger | A term was ready on t − 1 members; or a second gap forgot the first. | `InvariantsHoldThroughChaos…` |
| | A gap healed on t − 1 members. | `GapHealsOnceT…` |

## Letting the seeds see release

The seeds saw none of repair's eight rules. The judge asked only that one honest copy be left, and a copy that is dropped too soon is hardly ever the last. So it now [watches each release](../internal/lab/sim/custody.go).

- For each copy that is dropped, t members of one open term must really have had one as good when they were asked.
- The grace period must have passed, by the holder's own clock.
- No peer may give a vote, an acknowledgement or a receipt, or say that it is ready, with anything unsynced.

Liars now also claim to hold everything, and pass off another peer's receipts. In one seed of eight, the whole cohort tells a former member that its copy was pruned, and forges the order. A thousand seeds make 11,212 releases.

| what the broken code did | the first seed to fail |
|---|---|
| A copy was released on t − 1 receipts; or on unchecked ones; or whatever their terms. | 9; 9; 31 |
| A receipt did not name its member. | 9 |
| The members did not need to have the bytes; or the stamp. | 228; 6 |
| Receipts outlived their term. | 19 |
| Proposals were dropped with t − 1 members open; or under an incomplete term. | 3; 6 |
| A member did not sync before a receipt; or before a vote; or before a term opened. | 9; 1; 2 |
| A pull did not sync a copy that it completed; or a fetch synced only at the end of its page. | 68; 894 |
| A pruned copy was never dropped; or an order pruned everything below itself. | 13; 13 |
| There was no grace period; or half of it; or none for proposals. | 2; 2; 2 |
| An order to prune was not verified; or not even asked for. | 5; 5 |
| A copy was dropped though it had gained bytes or a stamp since the members were asked. | none of 4,000, so `ReceiptsForAProofAlone…` tests it |
| A seat that came back did not start the grace period again. | none of 1,000, so `ASeatThatComesBack…` tests it |

## What the second survey changed

Four breakages were caught only by luck, or not at all. Each now has a check or a fault that is aimed at it.

| what the broken code did | before | what we added |
|---|---|---|
| A conditional write ignored the gap. | none of 304 seeds | The judge refuses any such proposal that can be proven, whether or not the missing terms held something newer. |
| A read was fresh on t − 1 heads. | seed 86 to 545, as other things changed | The judge counts the heads on which a read was settled. |
| The members did not need to have the bytes. | seed 265, and then none of 608 | In one seed of ten, repair fetches no bytes until the faults end. |
| A fetch synced only at the end of its page. | none of 4,000 | In one seed of ten, a peer loses power just after it is sent bytes. This still takes hundreds of seeds, so the rule keeps a test of its own. |

We also broke most of the other rules again, against their packages' own tests, and two got through. One was a vote under another charter of the same term, for which the test has a new case. The other was a term that opened before a sync, which only the simulator sees now.

## Two holes that listing the rules showed

No seed had hit either of them.

**A source that lost its disk in the middle of a handover still counted.** A new member learned a source's store id once, and trusted it for all later requests. With f liars beside that source, it could be ready without a saved revision. A test with real members showed this at once.
Asking for the id again at the end would add a round trip to every handover. Instead each request names the store that it is meant for, and any other store refuses.

**A lease could span a change of stewards.** A quorum of the old council could be one liar and two honest stewards who are cut off and have not seen the change. Members who heard only those three would go on in the old term.
Now a steward grants no lease from just before it signs a succession, and afterwards none to a peer that does not know of it. The price is a heartbeat or two without renewal at each change. We found this by reasoning, and have not reproduced it.

## Our wrong guess

We took a million green seeds for evidence about every rule that they ran. They were evidence only about the rules whose breaking the judge could see, which were about half.
