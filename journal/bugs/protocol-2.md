# protocol-2: One liar and a revoked writer could make a false condition hold

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A liar saw a conditional write's change in the request for a permit, had a revoked writer sign it, and showed that as pending. The write was saved over a newer revision. A writer that was still allowed could do the same to a write that had lost a race.

**Cause.** A write took any proposal with its own change for its own earlier attempt, whoever had signed it, and so skipped both the condition and the check for revoked writers.

**Fix.** A proposal counts as the write's own only if the write has proposed that change, and no promise proves another change since the revision that it expected. A member whose newest proof is the write's also shows the last proof before it. A pending proposal under another key is checked like anybody's. Any other copy gives an unknown outcome, and is not finished. A copy could still hide a rival that was never published, which is writes-9.

**Cost.** A promise has one more optional field. A write that a rival with another key has begun to finish stands back for it twice.

**Test.** `TestARevokedWriterCannotMakeAFalseConditionHold` and `TestAWritersCopyOfALostWriteIsNotTakenForItsSuccess` in `internal/protocol/client/quorum`.
