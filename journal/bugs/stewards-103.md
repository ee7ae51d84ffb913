# stewards-103: A restored steward that resumed a stuck block went back to its first round

Status: fixed.

**Found by.** The work on [stewards-102](stewards-102.md), by reading.

**How it showed.** Only in a test. A restored steward was shown its forgotten precommit in round 2 of a stuck block, and was allowed to resume that block. Its signer was left at the start of round 0, so it could have signed other votes for the steps in which it had already voted.

**Cause.** The fix of [stewards-100](stewards-100.md) made a steward sit out the last block that it had been shown. That set the signer to the start of the next block, after it had been moved past the forgotten vote in that same block.

**Fix.** A signer that has been moved past a vote already refuses all earlier blocks, so the abstention from them is dropped.

**Cost.** None.

**Test.** `TestAStewardThatResumesABlockDoesNotRepeatItsForgottenVote` in `internal/steward/comet`.
