# protocol-4: After a write-off, a conditional write that only conflicted ended the gap

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A survivor of a lost term had voted for an older write and missed its proof. A conditional write finished that proposal and reported a conflict, and the next read returned the outdated bytes as fresh, with no gap.

**Cause.** The proposal was committed again in the present term, and a gap goes by the revision's term alone.

**Fix.** A conditional write takes no notice of a pending proposal that the gap hides. It is judged by the proofs that are left, which is what a read returns.

**Cost.** None.

**Test.** `TestAConflictDoesNotEndAGap` and `TestALiarsOldProposalCannotEndAGap` in `internal/protocol/client/quorum`.
