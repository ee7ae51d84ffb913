# transport-740: Calls to one stalled cohort made a gateway refuse calls to sound cohorts

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A gateway was cut off from three members of one cohort, to which 16 callers uploaded 1 MiB. A small `PUT` to another cohort waited for 10 s, or got 503 with "too many calls are in progress". That broke P19 and P81.

**Cause.** Stalled calls make way after a second, but the next in the one queue was for the same cohort, and filled the limit again.

**Fix.** While a cohort has stalled calls, those that queue for it go last.

**Cost.** A call to a sound cohort can still wait until the running calls count as stalled, which takes one to four seconds.

**Test.** `TestCallsThatQueueForASickCohortDoNotHoldUpOneToASoundCohort` in `internal/flow`.
