# writes-6000: To delete one version of an object erased another, whose put had succeeded

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A gateway was paused between a put's votes and its proof. Another saved a second version, and deleted the oldest by its id. The first put then got 200, and its version was hidden, and later erased.

**Cause.** The delete took the log for the whole history, and ordered all beneath its newest revision pruned. Members acknowledged the late proof down there.

**Fix.** From level 8 the log is sealed, and members acknowledge nothing that it lacks. The put is made again above. Below that level no such order is given. [Late writes](../late-writes.md) has the design.

**Cost.** A signature for each log that is judged. A write that races a seal or a handover, and has been overtaken, can end with an unknown outcome.

**Test.** `TestNothingIsSavedBeneathASealedLog` and `TestNothingIsSavedBeneathALogThatAnEarlierTermHasSealed` in `internal/protocol/client/quorum`, and `TestNoLogIsFinalUnlessLevel8IsKnownToBeInForce` in `client`.
