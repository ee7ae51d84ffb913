# verdict-29: Three peers with low ids, or busy ones, decided whether an old route was a dead cohort

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With the stewards down, three peers named made-up successors for a dead cohort, and the dashboard said `degraded`. By denying real successors they made a healthy network `damaged`, and so did honest peers that were too busy to answer.

**Cause.** [verdict-28](verdict-28.md) always asked the five peers with the lowest ids, which anybody can choose, and took a failure for the word that there are no successors.

**Fix.** Each survey draws those peers at random from the seated ones that have answered, and replaces up to 2f+1 that fail. If too few answer, the cohort's state is unknown.

**Cost.** None.

**Test.** `TestDamageBehindAnOldRouteIsNeitherHiddenNorMadeUp` in `internal/protocol/client/survey`.
