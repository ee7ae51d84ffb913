# writes-30: A conditional write could be called saved over a rival that members had forgotten

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. A write lost the race to another, which was proven and not published. A writer then saved a copy of the first write above both. The first writer heard from the members again after twelve minutes, took the copy for its own, and was told that its condition had held.

**Cause.** A write accepts such a copy if no member shows another change beneath it. But a superseded proposal expires after ten minutes. [writes-22](writes-22.md) had allowed for that only where a write reports a conflict.

**Fix.** Five minutes after its first proposal, a write no longer takes a copy above its last attempt for its own.

**Cost.** A write that has been under way for that long, and that a rival has finished, ends with an unknown outcome.

**Test.** `TestAWritersCopyCannotHideARivalThatMembersHaveForgotten` in `internal/protocol/client/quorum`.
