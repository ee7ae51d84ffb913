# stewards-101: A steward crashed if a connection ended while it fetched old blocks

Status: fixed.

**Found by.** The work on [stewards-100](stewards-100.md).

**How it showed.** A restored steward that was fetching blocks ended with a nil pointer in CometBFT's `PopRequest`. It took only that another steward hung up or restarted, or that its own consensus was stopped. Nothing was lost, but it had to be started again.

**Cause.** When a connection ends, CometBFT drops the blocks that came over it. It does so even to the block that it is checking, and then uses that.

**Fix.** When a connection ends during a fetch, the steward takes in no more blocks, and tells CometBFT only once no block has been applied for 50 ms. A liar had two other ways to make it drop blocks at once. A steward that takes back the range of blocks that it claimed is now ignored, and one that says it lacks a block is hung up on.

That pause goes by the clock: a check that is kept off the processor for all of it still meets the fault, and so can CometBFT's own dropping of a steward that sends too slowly. So the steward also runs CometBFT's loop on a goroutine of its own. A panic there ends only that run of consensus, and the next goes on from the last block.

**Cost.** Each connection that ends during a fetch delays it by 50 ms or a little more. The steward links to two private methods of CometBFT, and reads one more private field.

**Test.** `TestAStewardThatFetchesBlocksOutlivesItsConnections` in `internal/steward/comet`. Without the fix it crashed in four runs of six, and with it in none of 24. `TestAStewardOutlivesTheDropOfABlockThatItIsChecking` drops the block in the middle of the check, and panics without the second fix.
