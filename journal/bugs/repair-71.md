# repair-71: A copy from a seat that the peer lost before it had taken over got no wait

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. It is the case of [repair-53](repair-53.md), with five liars, but the holder was offered the copy in a seat that it lost before its handover had ended. It showed too if a seat came and went while a round of release was looking for the cohort.

**Cause.** The peer noted a seat only once it was ready there, and a round looked at those notes only before its search.

**Fix.** It also notes its seats when a handover begins, and when it is offered copies. A round looks at the notes again once it has found the cohort.

**Cost.** None.

**Test.** `TestACopyThatCameInABriefSeatGetsAWholeWait` in `internal/protocol/peer/repair`.
