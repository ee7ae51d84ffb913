# store-53: A holder that had mislaid the only proof of a revision released its bytes as a vote that came to nothing

Status: fixed.

**Found by.** A test of random faults, during the work on the fixes. Who wrote it was not recorded.

**How it showed.** In the test of random faults that showed [store-50](store-50.md). A cohort had lost the term in which a revision was saved. Its last holder had the bytes in one file, and the proof in another that was missing for longer than a grace. The members said truly that they had no proof, and the holder deleted the bytes. The proof then came back alone.

**Cause.** [store-5](store-5.md) kept such a proposal from expiring, and not from being released. That the members have no proof shows that a proposal was never saved only if they have lost no term since.

**Fix.** If the store has had a loss that may have taken the proof, and the cohort has a gap that may have taken it too, a release sets the bytes aside. They are taken back if the proof comes, and `leave` names them.

**Cost.** After both faults, votes that really came to nothing are set aside too, and keep their files until their proofs or an order to prune them reach the store. `leave` already exits with 1 after those two faults.

**Test.** `TestAHolderThatHasMislaidTheOnlyProofDoesNotDeleteTheBytes` in `internal/protocol/peer/repair`.
