# verdict-30: With the stewards down, an old route hid a dead cohort from a full survey

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A cohort had been replaced since a client remembered its route, and all the new members had died. A client with no routes would have taken them from the directory, but this one said `degraded`.

**Cause.** A survey did without the directory if its remembered routes covered every block. It learned that there were successors, and never asked them.

**Fix.** A full survey takes the directory whenever it has had no time to ask about some route. A glance does not, and says that the cohort's state is unknown.

**Cost.** With the stewards down, a full survey of a large network always fetches the directory.

**Test.** `TestAFullSurveySeesADeadCohortBehindAnOldRoute` in `internal/protocol/client/survey`.
