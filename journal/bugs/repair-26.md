# repair-26: One member's bare proof had a whole cohort report the loss of what was never saved

Status: fixed. [Certificates](../certificates.md) have since replaced lateness, and the tests of its promises have gone with it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A writer held a proof back until its voters had dropped the bytes. It then gave it to a seated friend, or to an honest member that had missed the later revision, or to any member once the voters had left. The others copied it and reported a loss, so the verdict was `damaged`.

**Cause.** [repair-8](repair-8.md) only made one member turn such a proof away. Nothing told the cohort that a proof which had got in was never saved.

**Fix.** A member that has taken over notes on disk when a bare proof reaches it after a newer revision or in a later term, and forgets that if the bytes come. Before it reports a loss, it asks the others. A saved revision can be late at only n−t honest members, so if t say that it was, no loss is reported. Newcomers take that from f+1 members who have found it out. For the rest, see [repair-20](repair-20.md); see also [repair-34](repair-34.md).

**Cost.** There are two new messages in version 4, and a silent member puts off the report of a loss by 3 s. The bytes stay wanted, so the verdict is `degraded` until the owner prunes the revision. With more than f bad members, a real loss may show only in that way.

**Test.** `TestAMemberAndAWriterCannotHaveALossReportedOfWhatWasNeverSaved`, `TestAWriterAloneCannotHaveALossReportedByWayOfAnUnwittingMember`, `TestARealLossIsReportedThoughLiarsDenyThatItWasSaved` and `TestARevisionThatIsSavedAfterAllCanBeReportedLost` in `internal/protocol/peer/repair`.
