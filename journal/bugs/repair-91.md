# repair-91: Inheriting could make conditional writes to a block be refused after a revocation

Status: fixed.

**Found by.** An independent review of the fix of [repair-20](repair-20.md).

**How it showed.** In a test of the fix for [repair-20](repair-20.md). A writer with a grant had two unfinished writes at one revision. A member that inherited the second stopped vouching for both. Had the writer then been revoked, conditional writes would have been refused as in [writes-5](writes-5.md), though nobody lied or was away.

**Cause.** A member notes the revision up to which it is no witness, and an inherited proposal raised that to the block's highest.

**Fix.** A rival at that revision is inherited only if more than f members of one term vouch for it, which makes it genuine, and nothing is noted. The honest voters of a proposal that has a proof are that many, unless they have since carried it or a higher one unvouched. Otherwise it waits until it is superseded.

**Cost.** One more call to each member in that rare case, for up to 512 proposals ([repair-110](repair-110.md)). `AskProposals` has one more field in version 5.

**Test.** `TestInheritingARivalAtTheTopLeavesAMemberAWitness` in `internal/protocol/peer/repair`. An independent review could not make an heir vouch for a forgery, and added `TestLiarsCannotMakeAnHeirAWitnessForAForgery`.
