# outside-3: The verdict was `ok` while a member lacked saved revisions, if it had also missed a prune

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A member missed a prune and a write. It had as many revisions as the others, and counted as complete.

**Cause.** Seats were compared by their counts.

**Fix.** Each seat reports its fingerprint. A cohort whose fingerprints differ is asked again, and a member that has stood still apart from the others is not complete. A busy cohort's fingerprints never stand still, so its members are asked twice for those of 256 parts, most of which do. A difference in a part that is itself written in that half second shows only in the counts. The first form of the fix took a member that refused or ignored that question for complete, so the verdict was still `ok`. Now it is not complete, unless it has handed over its seat meanwhile.

**Cost.** The reply to `AskStatus` has 32 more bytes for each seat, and `AskParts` is a new message. A survey of a busy network takes up to a second longer.

**Test.** `TestAMissedPruneDoesNotHideMissedWritesFromTheVerdict` in `e2e/outside`; `TestVerdictNamesWhatIsWrong`, `TestWritesInFlightNeitherAreNorHideADifferenceBetweenMembers` and `TestAMemberOfABusyCohortThatShowsNoPartsIsNotComplete` in `internal/protocol/client/survey`.
