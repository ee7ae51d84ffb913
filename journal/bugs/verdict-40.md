# verdict-40: With the stewards down, a search that got no answer made a healthy network damaged

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. A cohort had been replaced in good order since a gateway last asked about it. The gateway's line was out for the second and a half in which a glance asks for charters, and the dashboard said `damaged`. So did a full survey over a slow line, with two seeds or fewer.

**Cause.** [verdict-28](verdict-28.md) doubts only the routes that a survey has had no time to ask about. But a search that hears too little returns the route that it began with, and that passed for the present one.

**Fix.** A route counts as only remembered unless the search has borne it out. The directory is sought among the members of three cohorts, since the first may be the one that is dead.

**Cost.** If a cohort has been replaced and its new members have all died, a glance may say that its state is unknown, as it does beyond its walk. A full survey then fetches the directory, and says `damaged`.

**Test.** `TestAWalkThatGetsNoAnswerDoesNotPassOffAnOldRouteAsPresent` and `TestAFullSurveyWithNoSeedsSeesADeadFirstCohortBehindAnOldRoute` in `internal/protocol/client/survey`. `TestAFullSurveySeesADeadCohortBehindAnOldRoute` now shares its body with the second, and an independent review agrees that it runs and asserts just what it did.
