# outside-130: One of the two tests of slow lines was skipped without a word

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** When both ran in one process, as they did in `.ci/run`, the second to start was skipped with "File exists". Each passed alone. This was a fault of the tests, and not of the product.

**Cause.** Both named their network namespace after the process, and any failure to make one was taken for a lack of privilege.

**Fix.** Each has a name of its own, and a name that is taken fails the test. `.ci/run` gives each test cores of its own. Their limits and workloads are unchanged. An independent reading confirms that no limit, timing, workload or assertion changed, that CI runs both with `-long`, and that a silent skip has become a failure.

**Cost.** None.

**Test.** `TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo` and `TestWhereOnSeveralSlowLinesSeesEveryCopy` in `e2e/outside`. Run together under one name, they now fail.
