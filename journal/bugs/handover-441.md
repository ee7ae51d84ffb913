# handover-441: Rot in an unsaved write opened a gap while two other members were away

Status: fixed.

**Found by.** An independent test of damaged disks. It is what remains of `disks/1`.

**How it showed.** Five members had every saved revision, yet the handover was held up and a gap opened. It healed when one of the two returned, or after half of the time until a write-off.

**Cause.** The absent and two liars may have voted for the proposal, so it cannot be left behind. A member waited that long before it carried the proposal over bare, for the sake of [handover-440](handover-440.md).

**Fix.** It waits only for a lease. The worst of handover-440 was what members on `df229703` made of a bare proposal, and no such member can take part any more. To leave the proposal behind would be right within f, but would let two liars and one damaged disk get a condition misjudged.

**Cost.** After an outage that is longer than a lease, that one block refuses conditional writes and prunes until it is written without a condition, or its bytes turn up in a handover. Before, the whole cohort had a gap.

**Test.** `TestRotInAnUnsavedWriteHoldsUpNoHandover` in `internal/protocol/peer/cohort`.
