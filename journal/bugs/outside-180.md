# outside-180: `leave` does not end while one of its blocks keeps being pruned

Status: fixed. It lost nothing and gave no wrong answer.

**Found by.** The check of the promises from outside, on the real programs.

**How it showed.** In a storm in which one block was pruned about every second, `leave` was still waiting after three minutes, and the verdict had mostly been `ok` for half of that. All that the leaver had left was one order to prune that block, made long after it had given up its seats.

**Cause.** A former holder drops a pruned copy only once it has fetched the order, which it stores like any revision. The order was then a stray itself, and was looked at in the next sweep. If a later order had pruned it by then, the holder fetched that one, and so on. `leave` waits for a store with no revision.

**Fix.** The holder asks for receipts for the order in the round in which it has fetched it, and then asks who has pruned that order in turn. It drops the order if t open members, and all for whom it still waits, have done one or the other. That holds however often the block is pruned. Otherwise the order stays and is offered, since it may be all that shows what became of the copy. An order with bytes in the holder's store never goes this way. Upkeep may now have no turn while the order is there, so the store drops what it had set aside of the pruned revisions before it removes the order.

**Cost.** A page of strays for which orders were fetched takes two more round trips, and a sync at each member.

**Test.** `TestAFormerHolderLetsGoOfABlockThatKeepsBeingPruned` and `TestAFormerHolderLetsGoOfABlockThatIsPrunedFasterThanItCanAsk` in `internal/protocol/peer/repair`. `TestAFetchedOrderIsKeptUntilTheCohortHasIt` and `TestAnOrderThatIsReleasedAtOnceStillPrunesWhatWasSetAside` guard the fix. On the real programs, with a prune about every half second, `leave` ended after 31 s; without the fix it was still waiting after 100 s.
