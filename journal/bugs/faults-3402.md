# faults-3402: The scenario `chaos` can end with no revocation, and fail for that

Status: fixed. The lab was at fault.

**How it showed.** "Some mischief did not fire". Two runs on a busy host had one revocation and none.

**Cause.** `revoke` succeeds only once every cohort has finished the writer's pending writes, and says to try again otherwise. The lab's owner gave up after one try, and the scenario's faults leave few moments in which every cohort works.

**Fix.** The owner repeats the call, and the writer tries to write between the tries. A revocation still begins amid the faults, but may end after them. One run then had two.
