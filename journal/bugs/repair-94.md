# repair-94: Inheriting can take a member to several times a collection's quota

Status: fixed. The fix for [repair-20](repair-20.md) brought it.

**Found by.** An independent review of the fix of [repair-20](repair-20.md).

**How it showed.** In a test. A writer sent each proposal to three members, so that none voted for more than the quota, and then superseded them. In the next term each member had all seven, which was over twice the quota. With f liars it can be n−f times.

**Cause.** A member inherits whatever more than f members have, without regard to the quota. A handover could already spread as much, if the proposals were of different blocks and none was superseded. They are charged, so the collection can write no more until it is pruned.

**Fix.** Nothing is inherited any more, since [superseded proposals expire](../expiry.md). A handover can still spread those that are not superseded. Before that, a trial inherited only what more than f+1 members have. This bug's test then passed, but `TestAProofThatIsShownAfterItsVotersHaveGoneFindsItsBytes` failed with five false reports of loss: a proposal with three honest holders looks the same whether or not two liars have also voted for it. To stop inheriting at the quota would let the writer choose which proposal is left behind, and so bring back repair-20. Members would have to know which proposals can have no proof, which takes the certificates that [repair-60](repair-60.md) describes. Voters could instead charge an unproven proposal several times over, which would refuse honest writes far below the quota. Neither was built.

**Cost.** [store-15](store-15.md) is wider again.

**Test.** `TestANewTermDoesNotTakeAMemberPastACollectionsQuota` in `internal/protocol/peer/repair`.
