# verdict-28: With the stewards down, a gateway called a healthy network damaged by an old route

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A gateway had had its routes for a while. One cohort's members had since been replaced in good order, and were gone. With the stewards out of reach, the dashboard said `damaged`, because t members of that cohort did not answer.

**Cause.** Without the ledger, a survey asks about one cohort after another for as long as it has time, which for a glance is 1.5 s. For the rest it went by the routes that it remembered, and those last for up to 14 days.

**Fix.** If t members of a remembered cohort are silent, the survey asks 2f+1 peers that have answered who sits there now. If f+1 name a later term in which fewer than t are silent, or the time runs out first, the cohort's state is unknown, which is `degraded`.

**Cost.** One more round trip in that case.

**Test.** `TestAnOldRouteIsNotTakenForADeadCohort` in `internal/protocol/client/survey`.
