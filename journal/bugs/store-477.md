# store-477: A store whose index was lost before its first upgrade can report a pruned revision as lost

Status: open. Listed as `store-131`.

**Found by.** It is what [store-131](store-131.md) had left.

**How it showed.** The store counts a pruned revision as one that lacks its bytes. That breaks P76.

**Cause.** An earlier release noted a half-done prune only in the index.

**Fix.** None is known. Nothing in that store tells the two cases apart, so the peer would have to ask the other members.

**Cost.** None.

**Test.** `TestAHalfDonePruneIsNoLossIfTheIndexWentBeforeTheConversion` in `internal/storage/store`.
