# writes-31: One damaged record could give a conditional write a false conflict or a false success

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in tests with two liars. Three honest members had voted for a proposal, and a newer proof had superseded it. One of them found its record of that proposal damaged. If the proposal was the write's own, the write was told of a conflict, though it had taken effect. If it was a rival's, the write was told that its condition had held.

**Cause.** A member that has lost a record promises again once the block has a newer proof. But a write that has sent a proposal also goes by what members lack beneath their newest, as in [writes-15](writes-15.md).

**Fix.** The store remembers the highest record of each block that it has found damaged since it was opened, and the member makes no promise to a write that has already proposed at or below that. Memory is enough, since such a write goes by that only within one term, which no member's restart outlasts.

**Cost.** A write that is under way when the damage is found has to do without that member.

**Test.** `TestAMemberThatHasLostItsRecordOfAWriteDoesNotShowThatItFailed` and `TestAWritersCopyCannotHideARivalThatMembersHaveForgotten` in `internal/protocol/client/quorum`.
