# stewards-38: A steward that was killed twice lost its lock, and the ledger stood while another was dead

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A steward was killed just after it had saved a block, and again in the middle of the next. No disk was damaged, but it sat that block out, as [stewards-26](stewards-26.md) has it do. With another steward dead, no block was agreed. Before that fix it would have voted without its lock.

**Cause.** CometBFT replays its log only from the end of the last block. It logs no such end for a block that it had just saved when it was killed, or that it has fetched.

**Fix.** Before consensus starts, a log that lacks the end of the last block is begun afresh with it. That also removes a torn end, which CometBFT does not mend in such a log.

**Cost.** The log is read once more at each start.

**Test.** `TestAStewardThatIsKilledTwiceKeepsItsLock` in `internal/steward/comet`.
