# repair-94: Inheriting can take a member to several times a collection's quota

Status: open. The fix for [repair-20](repair-20.md) brought it, and the one fix that was tried brought repair-20 back.

**Found by.** An independent review of the fix of [repair-20](repair-20.md).

**How it showed.** In a test. A writer sent each proposal to three members, so that none voted for more than the quota, and then superseded them. In the next term each member had all seven, which was over twice the quota. With f liars it can be n−f times.

**Cause.** A member inherits whatever more than f members have, without regard to the quota. A handover could already spread as much, if the proposals were of different blocks and none was superseded. They are charged, so the collection can write no more until it is pruned.

**Fix.** None yet. A trial inherited only what more than f+1 members have. This bug's test then passed, but `TestAProofThatIsShownAfterItsVotersHaveGoneFindsItsBytes` failed with five false reports of loss: a proposal with three honest holders looks the same whether or not two liars have also voted for it. To stop inheriting at the quota would let the writer choose which proposal is left behind, and so bring back repair-20. Members would have to know which proposals can have no proof, which takes the certificates that [repair-60](repair-60.md) describes. Voters could instead charge an unproven proposal several times over, which would refuse honest writes far below the quota. Neither was built.

**Cost.** None.

**Test.** `TestInheritingDoesNotTakeAMemberPastACollectionsQuota` in `internal/protocol/repair`, marked as expected to fail.

**Meanwhile.** Only a writer with a changed program can go far in this way, and nothing is lost by it; if a collection is far over its quota, ask its owner to prune.
