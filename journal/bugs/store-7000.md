# store-7000: Over 1,024 delete markers brought a pruned revision back

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A version of an S3 object was deleted by its id, and the key was then deleted 1,100 times. A new reader got the deleted version with exit 0, and `gc` never erased it.

**Cause.** A member looked only at a block's newest 1,024 orders, and each marker is an order that hides nothing. The weighing of a quota had the same limit, and saw a delete only if it was the newest revision, so a fence above it made the deleted bytes count again.

**Fix.** Reads, listings and quotas go by one summary of the whole log. [Standing orders](../standing-orders.md) has the design.

**Cost.** The first request about a long log after a start walks it. Under 2 MB of memory, and none for ordinary blocks.

**Test.** `TestAnOrderStandsBeneathAnyNumberOfOthers` and `TestAMemberAnswersAsTheWholeLogDoes` in `internal/protocol/peer/dispatch`, and `TestALongLogIsWalkedOnlyOnce` in `internal/storage/store`.
