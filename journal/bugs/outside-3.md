# outside-3: The verdict was `ok` while a member lacked saved revisions, if it had also missed a prune

Status: fixed.

**How it showed.** A member missed a prune and a write. It had as many revisions as the others, and counted as complete.

**Cause.** Seats were compared by their counts.

**Fix.** Each seat reports its fingerprint. A cohort whose fingerprints differ is asked again, twice if need be, and a member that has stood still apart from the others is not complete. While a cohort saves a write in every half second its fingerprints never stand still, and only the counts are compared.

**Cost.** The reply to `AskStatus` has 32 more bytes for each seat. A survey of a busy network takes up to a second longer.

**Test.** `TestAMissedPruneDoesNotHideMissedWritesFromTheVerdict` in `e2e/outside`; `TestVerdictNamesWhatIsWrong` and `TestWritesInFlightAreNoDifferenceBetweenMembers` in `internal/protocol/survey`.
