# protocol-16: After a write had run into the quota, a prune of that block was refused until the block was deleted

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A write at the edge of the quota got four votes. Every prune after it was refused as over the quota, though it would have freed four times what it added.

**Cause.** A prune is conditional, so it must first finish the pending write, and members refused that.

**Fix.** A prune or a conditional delete now asks for votes on the pending write as an exception. Members that have it pending grant that, and the others do when they are shown f+1 such votes. If fewer have it, the writer sets them aside. The exception is bounded for each block and for each collection. If the write is finished, the prune reports a conflict, and passes when it is run again. If too few have it and others are silent, the prune is still refused, which is writes-12.

**Cost.** A proposal has one more optional field. A collection can pass its quota by up to 16 MiB in each term of a cohort, in copies of writes that it had begun within the quota.

**Test.** `TestAPrunePassesAfterAWriteThatRanIntoTheQuota`, `TestAPrunePassesHoweverManyMembersHaveTheWriteThatRanIntoTheQuota` and `TestFinishingIsNoWayRoundAQuota` in `internal/protocol/client/quorum`.
