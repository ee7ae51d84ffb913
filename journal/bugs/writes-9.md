# writes-9: A writer's copy of a conditional write could hide a rival that was proven and not published

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A conditional write lost the race to another, which got its votes but was never published, so that a liar could show its proof to a reader. A writer that was still allowed signed the first write's change above it. The first write took that for its own, and was told that its condition had held.

**Cause.** The fix of protocol-2 looked beneath a copy only for proofs. A rival that members only have pending may have been proven too.

**Fix.** A member whose highest item has the write's id also shows its highest pending proposal of another change. A copy above the write's last attempt counts as its own only if no promise shows another change above that attempt. The term must also be the same, since a handover carries only the highest proposal.

**Cost.** A promise has one more optional field. A write that a rival has finished for it has an unknown outcome if a third write came between, or if the term has changed.

**Test.** `TestAWritersCopyCannotHideARivalThatWasProvenAndNotPublished` in `internal/protocol/client/quorum`.
