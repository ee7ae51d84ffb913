# outside-13: A confirmed log listed revisions that had been pruned

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** In the check from outside, `prune` succeeded while one member was stopped. When that member was back, `log` listed 20 pruned revisions below the order that had pruned them, with no warning.

**Cause.** A log was the sum of all members' lists. One that had missed the order, or a liar that had kept the proofs, put them back.

**Fix.** The client ends the log where an order in it says, as stores and `move` do. A member that has yet to hear of the order could still serve such a revision to a reader who names it, which is [reads-60](reads-60.md).

**Cost.** None.

**Test.** `TestALogLeavesOutWhatAnOrderInItHasPruned` in `internal/protocol/client/quorum`, and the rule `a prune is carried out` in `e2e/outside`.
