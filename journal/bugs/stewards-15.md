# stewards-15: One epoch that nobody could supply stopped a steward from pruning

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** A steward that lacked the signatures on one old epoch kept every later one, in memory and on disk, until it was restarted.

**Cause.** It pruned only when no epoch lacked signatures.

**Fix.** It prunes whenever it keeps too many.

**Cost.** None.

**Test.** `TestAnEpochThatNobodyCanSignDoesNotStopThePruning` in `internal/steward`.
