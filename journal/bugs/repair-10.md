# repair-10: Two lying members crashed any peer that was repairing small blocks

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The fetch job panicked with an index out of range, and could be made to again after each restart.

**Cause.** A late reply to an earlier, longer request brought the last wanted blocks, and then failed on junk for a block that was no longer wanted. The part was not done, and had nothing left to ask for.

**Fix.** Blocks that the part no longer wants are ignored. So a reply can fail only on a block that stays wanted, and a part that wants nothing is done.

**Cost.** None.

**Test.** `TestALateBatchThatEndsInJunkDoesNotCrashTheFetcher` in `internal/protocol/peer/repair`.
