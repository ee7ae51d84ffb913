# archive-49: The test of a stalled cohort failed about one run in thirty

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `TestAFolderIsSavedAroundAStalledCohortAndLeavesOneFloor` failed 3 of 108 runs, when its stalled peers sat in all four of a chunk's cohorts.

**Cause.** That of [reads-9](reads-9.md): a chunk had too few names.

**Fix.** At first the test was made to avoid that choice of peers. That hid a fault of the product, so the test is as it was, and reads-9 gives a chunk eight names.

**Cost.** See reads-9.

**Test.** `TestAFolderIsSavedAroundAStalledCohortAndLeavesOneFloor` in `e2e`.
