# repair-42: In a small network, a member that stalled for only a few blocks was never reported

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A member served every block but one, for which it was always busy or silent. With the public timers and six neighbours, 2,000 audits made no finding.

**Cause.** Silence is excused for 20 minutes, and any audit that the member passes ends it. With few neighbours, its turn to be asked for some other revision always came sooner than that.

**Fix.** The auditor also counts the follow-ups in a row in which one revision is not served. From the twelfth on, each counts against the member, whatever else it serves. We first tried to keep the silence running until that revision was served, which blamed an honest member that was often busy.

**Cost.** None. Such a member is reported after about five hours, and the count starts again if its auditor restarts.

**Test.** `TestAMemberThatStallsForOnlyOneBlockIsReported` in `internal/protocol/peer/repair`.
