# repair-36: A member that stalled cost a leaver a timeout for every page and every cohort

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With the local timers, `leave` beside two members that stall took 166 s, and once over three minutes.

**Cause.** We traced a leaver with nine cohorts. The grace and the wait of [repair-24](repair-24.md) take 120 s, and are meant to, since a member that stalls cannot be told from the only honest one on a bad line. But each page also waited 3 s for the same members, one page after another. So the last cohort's grace began a sweep late, and its copies went up to a sweep late. The leaver then asked each cohort in turn whether it had taken over, and again waited for everybody. All three grew with the number of cohorts, and the first two with the size of the store.

**Fix.** A member that lets a survey time out is not asked again in that sweep, unless the page is using up its wait, or fewer than t would be left. The question whether a term is open ends with the t'th answer that it is. A leaver with ten cohorts then took 138 s.

**Cost.** Within the grace, a member that misses one survey is offered the rest only in the next sweep. A member that stalls still puts off `leave` by one wait, which is 90 s with the local timers and about 40 minutes with the public ones.

**Test.** `TestOutsideTheirWaitMembersThatStallCostASweepOneTimeout` in `internal/protocol/peer/repair`, and `TestALeaverDoesNotWaitForMembersThatStallToSayThatATermIsOpen` in `internal/protocol/client/survey`.
