# writes-7601: A cancel succeeded beside an erasure that it could not finish

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A `gc` was paused between its votes and its proofs. The owner lengthened the retention, or revoked the writer of the orders, and then ran `cancel`, which exited with 0. The `gc` went on, and erased revisions that had come back.

**Cause.** The cancel did not ask for begun erasures if all orders were void. And if members refused to vote again for one, it took that to mean that the erasure was dead.

**Fix.** It asks whenever any order stands. If a begun erasure reaches content that is still there after the cancel has tried to finish it, the orders are cancelled, and the outcome is unknown. The error names the block and the revision. The erasure itself is [not stopped](writes-7602.md).

**Cost.** A read and one round for a block that has only void orders. A `gc` that was killed at that point makes such a cancel exit with 6, though nothing will be erased.

**Test.** `TestACancelDoesNotSucceedBesideAnErasureThatItCannotFinish` in `internal/protocol/client/reclaim`.
