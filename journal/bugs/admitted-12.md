# admitted-12: A loss was never resolved when the owner pruned the lost revision

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The members wanted no copies, and still reported the loss, so the verdict stayed `damaged`.

**Cause.** A loss was resolved only when its bytes arrived, and in the ledger only by members whose own books had it.

**Fix.** Before each sweep a member resolves its losses that are held or pruned, and withdraws those whose proofs it has released. Once in three periods of reconciling it asks a steward for the open losses, and resolves those that have ended in its seats.

**Cost.** `ListFiled` has a new field. Each peer makes one more small call to a steward every half hour.

**Test.** `TestALossEndsWhenItsRevisionIsPruned` and `TestAMemberResolvesAFiledLossThatItNeverReported` in `internal/protocol/peer/repair`.
