# writes-8: Two liars that never finished gathering kept a large write from trying again

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. Two liars said that they still lacked the bytes, and one honest member's proposal was lost on the way. The write waited for the liars until its time ran out, however long that was.

**Cause.** A member that was still gathering counted as awaited, but had no request that could time out.

**Fix.** A round that waits only for such members ends as one does that has heard from t, and the write tries again.

**Cost.** None.

**Test.** `TestLiarsThatNeverFinishGatheringCannotKeepAWriteFromTryingAgain` in `internal/protocol/client/quorum`.
