# repair-180: A full member reported the loss of bytes that it had been served

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In two tests. The only holder of a revision was away for five minutes at a time, and served it for an hour in between. A full member reported it lost after the fourth absence. And a full member that had rightly reported a loss went on doing so after the holder had come back.

**Cause.** Only bytes that were stored ended a wait or a report.

**Fix.** Bytes that match their proof end both, even if there is no room for them. A full member tries in every sweep what it is timing or has reported, so it sees them come. The copy stays in its backlog.

**Cost.** A full member downloads such a revision once more and throws it away.

**Test.** `TestAFullMemberDoesNotAddUpAHoldersShortAbsences` and `TestAFullMemberEndsItsReportOfALossWhenTheBytesAreServedAgain` in `internal/protocol/peer/repair`.
