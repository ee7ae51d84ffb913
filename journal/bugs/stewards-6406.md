# stewards-6406: `raise-level 8` skips its check if it races the rise to 7

Status: fixed.

**Found by.** Reading the code.

**How it showed.** It was not seen on real processes. A vote could count although the level would leave a cohort without a quorum.

**Cause.** The command left a vote for any level but the next to the ledger to refuse, and the level could rise in between.

**Fix.** The command itself refuses a vote for a level beyond the next, with exit code 2 as before.

**Cost.** None.

**Test.** `TestAVoteForTheLevelAfterTheNextIsNotSent` in `internal/app/cli`.
