# handover-441: Rot in an unsaved write opens a gap while two other members are away

Status: open.

**Found by.** An independent test of damaged disks. It is what remains of `disks/1`.

**How it showed.** Five members have every saved revision, yet the handover is held up and a gap opens. It heals when one of the two returns, or after half of the time until a write-off.

**Cause.** The absent and two liars may have voted for the proposal, so it cannot be left behind. Once it is carried over bare, its block refuses conditional writes and prunes, and members on `df229703` can finish no handover. Each member counts its wait in memory, so restarts can still let the write-off come first.

**Fix.** To carry it over at once was tried, and caused [handover-440](handover-440.md). To leave it behind would be right within f, but would let two liars and one damaged disk get a condition misjudged.

**Cost.** None.

**Test.** `TestRotInAnUnsavedWriteHoldsUpNoHandover` in `internal/protocol/cohort`.

**Meanwhile.** Bring one of the two back, or else finish upgrading the cohort. If the block then refuses conditional writes, `put` it once without a condition.
