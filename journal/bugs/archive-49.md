# archive-49: The test of an add around a stalled cohort failed now and then

Status: fixed.

**How it showed.** In 3 runs of 108, a chunk's write was refused.

**Cause.** The test stalls three of 14 peers, and sometimes the same three sat in the cohorts of all four of a chunk's names. No write can be saved then, so the test asked for what nothing promises.

**Fix.** It chooses three that leave each chunk one working cohort, and asserts what it did before. It then passed 192 runs of 192, and turned a choice down 12 times.

**Cost.** None.

**Test.** `TestAFolderIsSavedAroundAStalledCohortAndLeavesOneFloor` in `e2e`.
