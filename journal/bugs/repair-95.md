# repair-95: At a spent quota, lost races can hold up a prune that keeps several revisions

Status: open. The fix for [repair-20](repair-20.md) made it last. It is fixed for an order that keeps up to 64 lost races, and remains for one that keeps more.

**Found by.** An independent review of the fix of [repair-20](repair-20.md).

**How it showed.** In a test. Each of a block's ten revisions had won a race, and an order dropped two of them. It freed more than it added, but was refused, and passed when it was tried again a minute later.

**Cause.** An order must also pay for the block's pending proposals that it keeps ([repair-9](repair-9.md)). Superseded ones were all among those, and did not expire. They now do, after ten to twenty minutes, if every member answers.

**Fix.** In part. When an order would be refused, a member reads up to 64 of the superseded proposals that it keeps, and leaves out those that are no orders. They are charged already, like the revisions that it keeps. To leave them all out unread was tried: an owner could then supersede its unpublished orders and be credited with the same old revisions again, and a block grew fivefold. To read them all would let a stranger's request cause a thousand reads under the store's lock. The rest needs the index to keep the weight of each block's pending orders, which is a new format, and there was no time to build that.

**Cost.** Up to 64 small reads for an order that would otherwise be refused, at a spent quota or a full store.

**Test.** `TestLostRacesDoNotHoldUpAPruneThatFreesMoreThanItAdds` and `TestSupersededOrdersStillCountAgainstAPrune` in `internal/protocol/peer/quota`. `TestAHundredLostRacesDoNotHoldUpAPrune` shows what is left, and is marked as expected to fail. `TestAPruneAmidLostRacesPassesAfterAMinute` shows the way out. An independent review agrees that their helper, which now takes the number of revisions, is as strict as before.

**Meanwhile.** If `prune` of a block that many writers have raced for is refused while your quota is spent, run it again after the time that the error names, or keep only the newest revision.
