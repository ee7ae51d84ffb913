# sim-2: The checker misjudged "only if absent" on blocks that have deletes and prunes

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A put, a delete, a prune and then a put "only if absent" is a correct history, and the checker reported it. It also let such a put overwrite a live block if any delete had an unknown outcome, even one that began afterwards.

**Cause.** It did not know that a prune leaves a tombstone a tombstone, and did not look at when a delete began.

**Fix.** It looks past prunes for the delete, and only a delete that began before the put returned can excuse it.

**Cost.** None.

**Test.** `TestWhatTheDesignAllowsIsNoViolation` and `TestPlantedBugsAreCaught` in `internal/lab/check`.
