# erasing-7700: An order that is held over a revocation and the next grant erases

Status: open.

**Found by.** The simulator's sweeps, once they judged by [what users asked for](../judging-wishes.md). It has not been tried on real processes.

**How it showed.** A second key's prune had its votes, and its writer was paused before it sent the proof. The owner revoked the key, which finished the write without its order, and then granted the key again. The writer woke and sent its proof. The revision appeared in the log beneath the finished copy, though it was never acknowledged. After the retention a sweep erased saved revisions by it.

**Cause.** A grant disowns the orders that its sealed log shows, and this one was in no log yet. A seal keeps members from acknowledging a late revision, but not from storing, stamping and listing it. Its stamp is then later than the grant, so `Rules.Void` takes it for an order of the new grant. The copy above it is no cancel, so it stands.

**Fix.** None has been tried. A grant could write a cancel on each block that the revocation had to finish, since no order beneath a cancel stands. Or an order could be dated by its votes too. Until then, grant a new key in the place of one that was revoked.

**Test.** `TestAnOrderThatLandsAfterTheNextGrantStaysVoid` in `internal/lab/sim`. The other runs let a held write go on before the next grant, so they leave this order of events out.
