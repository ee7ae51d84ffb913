# store-3: Three full members hold up a term if over 64 MiB of unfinished writes wait to be carried

Status: open. Its ordinary cause is fixed, and no safe fix was found for the rest.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A writer that asks for no permit leaves 70 MiB pending at the members that have room. A full member carries 64 MiB into the next term, and then cannot get ready. With three such members and no spare peer, the term stays closed: reads are unconfirmed, and nothing can be deleted. Disks with no free byte at all do the same with one pending write. No gap is opened, and nothing is lost.

**Cause.** A member that is ready must have every pending proposal with its bytes, and a full store has only so much headroom.

**Fix.** Honest writers no longer leave such a pile, and the ledger seats peers with room if there are any (outside-1). Three more ways were worked through, and each is worse. A member that carries a proposal without its bytes cannot hand it over, so the death of its one holder would open a false gap. If members took such proposals from each other, one liar could stop a block's conditional writes for good. And unbounded headroom would let a writer take a volunteer's disk far past `--max-disk`. An independent review built the first and the last. Each makes the marked test pass, and each fails `TestAFullMemberThatGetsReadyKeepsToItsLimitAndCanHandOver`: with the first the next handover never ends, and with the last the store takes the whole pile. Both were undone. A fourth way was worked through on paper: a full member does without the bytes once f+1 members of the new term say that they have them. That is safe for one term, but those holders may all leave in later ones, and it does nothing for a pile that only one or two members have. A bound on each collection's unfinished writes would make the marked test pass and not end the bug, since piles at different members, of different collections and of earlier terms add up. Such a bound was built later, and it also shut out honest writers ([store-16](store-16.md)). The review also saw the bug on three real disks that another program had filled; the cohort was well again within 20 s of their having room.

**Cost.** None.

**Test.** `TestAFullMemberFinishesItsHandoverWhateverIsPending` in `internal/protocol/peer/cohort`, marked as expected to fail.

**Meanwhile.** Where another program has left their disks no free byte, one small unfinished write is enough. If three members of a cohort are full and it stays in handover, give one of them more room, or add a peer; nothing is lost while it waits.
