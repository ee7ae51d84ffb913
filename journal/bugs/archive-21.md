# archive-21: `move` could not move a large collection

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With 60,000 blocks the listing failed with "no progress for 10s".

**Cause.** The whole listing was one call, and its pages did not count as progress. `--timeout` was ignored.

**Fix.** Each request has a timeout and is tried three times, and the listing as a whole has none. A proof is verified once, and not for each member that shows it. `--timeout` bounds each read and write of the move.

**Cost.** None.

**Test.** `TestALargeCollectionCanBeMoved` in `e2e`.
