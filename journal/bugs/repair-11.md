# repair-11: One member that still had pruned revisions stopped all its neighbours from reconciling with each other

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** After 30 periods five honest members still lacked a copy that a sixth had, and had moved 589 MB. In a handover, such a source held up 1,001 proofs for over eight minutes.

**Cause.** A pruned proof, which is thrown away, counted as delivered. That earned its sender another round at once, ahead of the turns, and in a handover it kept the one claim.

**Fix.** Reconciling does not fetch what it knows to be pruned, only a proof that is news earns another round, and no hint puts off a turn that is due. Each round takes the differences in a new order. In a handover, a source that sends a useless proof holds no more claims.

**Cost.** None.

**Test.** `TestOneLiarCannotKeepItsNeighboursFromReconcilingWithEachOther`, `TestAFullMemberDoesNotKeepItsNeighboursFromReconcilingWithEachOther` and `TestALiarDoesNotKeepARelaxedHandoverFromItsHonestSources` in `internal/protocol/peer/repair`.
