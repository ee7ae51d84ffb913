# stewards-121: A handover waited a quarter of an hour for old members that the stewards knew to be gone

Status: fixed.

**Found by.** The random test that was written for [stewards-120](stewards-120.md), in one of 5,000 seeds. It was not shown on the real programs.

**How it showed.** Three members of an earlier term were silent, so the present term could not take over from it. The incomplete term that should follow within seconds did not come, and the cohort could not write until the ordinary limit of a handover had passed.

**Cause.** A change in a peer makes the ledger review the cohorts in which it sits, or has sat. It forgot the latter at the first news of the peer unless that had a place in a seat's line, which a stand-in has not. If the stand-in then fell silent, nothing woke the cohort.

**Fix.** The ledger remembers where a peer has sat for as long as a handover there needs one of its terms.

**Cost.** A peer that leaves and returns during such a handover rests one Handover longer for that seat. The ledger's rules stay at version 4, as for [stewards-90](stewards-90.md).

**Test.** `TestOldMembersThatDieDuringAHandoverAreMissedThoughTheyHaveNoSeat` in `internal/protocol/steward/ledger`. `TestNoCohortIsLeftWaitingWhileThereArePeersToSeat` now passes for 20,000 seeds.
