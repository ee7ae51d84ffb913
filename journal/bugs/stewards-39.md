# stewards-39: A steward could answer from an old ledger, as if it had caught up

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A steward had just been brought up to date when its consensus halted, and started again from a checkpoint. It then answered from epoch 0, though it had been at epoch 2.

**Cause.** It marked itself as caught up some time after the block that showed it, and did not look whether the ledger had been replaced meanwhile. The wait of [stewards-32](stewards-32.md) had made that time up to two heartbeats.

**Fix.** It sets the mark under the ledger's lock, and only if the ledger is still the one with which it began to catch up. Otherwise it begins again.

**Cost.** A start may take one more block.

**Test.** `TestAStewardWhoseLedgerHasGoneBackDoesNotTakeItselfForCaughtUp` in `internal/steward`.
