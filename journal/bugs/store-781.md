# store-781: A peer reported a pruned revision as lost though its cohort knew of the prune

Status: fixed.

**Found by.** An independent review of [store-477](store-477.md).

**How it showed.** In a test. One member had lost its index before its first upgrade, and reported a `loss` for a revision that the others had pruned. That breaks P76.

**Cause.** A peer believed in a prune only when it saw the order, and an earlier release's half-done prune left none.

**Fix.** Before it reports such a revision, a member asks all the others. It drops the bare proof if t open members say that they have pruned it, and none claims the bytes.
That holds only for a superseded revision from before certificates were made, which is no order, and whose bytes the peer neither has nor has found damaged. No bytes are ever dropped in this way.
The word of f+1 members was ruled out, since three liars could then hide a loss from the four others.

**Cost.** Five bad members can now hide the true loss of such a revision from the other two, who were too few to make the verdict `damaged`. One more survey in each sweep while such revisions are missing. Pruned revisions that the rebuild has brought back whole stay until the owner prunes again.

**Test.** `TestAHalfDonePruneIsNoLossIfAThresholdOfMembersKnowsOfIt` in `internal/protocol/peer/repair`. It was not run on real stores of `b1b6fac`.
