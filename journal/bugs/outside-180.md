# outside-180: `leave` does not end while one of its blocks keeps being pruned

Status: open. No fix has been tried. It loses nothing and gives no wrong answer.

**How it showed.** In a storm in which one block was pruned about every second, `leave` was still waiting after three minutes, and the verdict had mostly been `ok` for half of that. All that the leaver had left was one order to prune that block, made long after it had given up its seats.

**Cause.** A former holder drops a pruned copy only once it has fetched the order, which it stores like any revision. The order is then a stray itself, and is looked at in the next sweep. If a later order has pruned it by then, the holder fetches that one, and so on. `leave` waits for a store with no revision.

**Fix.** None yet. The holder could check the order and drop the copy without storing the order, or look at the order again in the same round.

**Cost.** None.

**Test.** `TestAFormerHolderLetsGoOfABlockThatKeepsBeingPruned` in `internal/protocol/repair` is marked. With the prunes further apart than the sweeps, it passes.

**Meanwhile.** If a script prunes one block every few minutes or more often, `leave` may never end at a peer that held the block; pause the pruning for a quarter of an hour once the peer has been leaving for a day, and keep `store` until `leave` exits with 0.
