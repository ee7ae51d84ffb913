# outside-329: Resuming `up` lifted a quota, and failed on a full disk

Status: fixed.

**Found by.** An independent test of upgrades. Listed as `upgrade/6` and `upgrade/5`.

**How it showed.** A quota of 3 MB from `set-quota` was 10 TB after the next `up`. On a full disk `up` served nothing, and gave up after three minutes.

**Cause.** Every start registered the collection with a new invitation, and insisted on a trial write.

**Fix.** Only a collection that is not registered is registered. If the trial write meets a full disk or a spent quota, `up` says so and serves.

**Cost.** With no room, `up` may be ready before every cohort is.

**Test.** `TestUpResumesWithASpentQuotaAndDoesNotLiftIt` in `e2e/outside`. It does not fill a disk.
