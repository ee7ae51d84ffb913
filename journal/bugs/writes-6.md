# writes-6: An unconditional write over a lost revision gave no clash once its voters had left

Status: fixed.

**Found by.** The review from outside of `b1b6fac` listed it, among what the documents had already admitted. Who first found it was not recorded.

**How it showed.** The project had admitted it, and a test now shows it. When the lost revision came back, nobody reported that it had been overwritten, if the later write was made before the write-off or all its voters had gone.

**Cause.** Only a member's own vote counted as a sign that the cohort had lacked the revision.

**Fix.** A member that has finished a complete handover has all that the cohort had. If a revision from the gap reaches it only after that, it reports the clash, whoever voted. That handover must have come after the later write: see [repair-25](repair-25.md).

**Cost.** None.

**Test.** `TestAClashIsReportedAfterAllWhoVotedForTheLaterWriteHaveLeft` in `internal/protocol/peer/repair`.
