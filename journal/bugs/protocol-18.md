# protocol-18: `put --if-absent` conflicted although the block had been deleted all along

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A second delete of a deleted block was cut short. The next write on condition of absence finished it, and reported a conflict.

**Cause.** After saving another's item, a write reported a conflict without looking at whether that was a tombstone.

**Fix.** If it was, a write on condition of absence begins anew, and is judged again.

**Cost.** None.

**Test.** `TestAWriteIfAbsentDoesNotConflictWithATombstone` in `internal/protocol/client/quorum`.
