# archive-325: `move` took restarted members of a written-off term for the newest

Status: fixed.

**Found by.** An independent test of the operator's tools. A test of the fix for [archive-321](archive-321.md) found two more cases of the same cause.

**How it showed.** All members were off for a write-off, and were started once the stewards were lost. `move` exited with 0 without what their successors had saved.

**Cause.** Members that the stewards had not judged were believed if all members of their term gave lists. That shows nothing of a later term, or if some of the lists are from emptied stores.

**Fix.** That exception is gone: a cohort needs t judged members. The error says how to lead the move to a later term. Members that were cut off and never restarted are [archive-331](archive-331.md).

**Cost.** If most of a cohort has restarted without stewards, the owner must give `--accept-restarts` even though every member runs.

**Test.** `TestASalvageSaysIfMoreCanBeSavedOrItsListsMayBeBackups` in `survey`.
