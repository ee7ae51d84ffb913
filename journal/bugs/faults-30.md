# faults-30: The test of the collector's headroom failed now and then when it was repeated

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With `-count 300`, `TestHeadroomComesWithWorkAndGoesWithIt` failed three times. It passed 200 runs that each had a process of their own, which is how CI runs it.

**Cause.** The test was wrong. Each repetition started a governor, which watches for the rest of the process's life. Those of earlier repetitions were still busy, and raised GOGC again.

**Fix.** The test has one governor for the process, as a daemon has. What it asserts is unchanged.

**Cost.** None.

**Test.** `TestHeadroomComesWithWorkAndGoesWithIt` in `internal/base/headroom`, which has since passed 2,000 repetitions. An independent review agrees, and saw it fail with a governor that stays busy at rest.
