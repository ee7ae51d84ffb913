# stewards-16: A pardoned peer was not answerable for a fork in the running term

Status: fixed.

**Found by.** The review from outside of `b1b6fac` listed it, among what the documents had already admitted. Who first found it was not recorded.

**How it showed.** A convict kept its seat for want of a spare, and was pardoned. It then signed both sides of a fork, and was not evicted.

**Cause.** A pardon covers every term up to its own time, and such a term could go on for a week.

**Fix.** A pardon ends the terms in which the peer still sits.

**Cost.** One handover for each such seat.

**Test.** `TestAPardonedPeerThatKeptItsSeatAnswersForItsNextFork` in `internal/protocol/steward/ledger`.
