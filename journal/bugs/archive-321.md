# archive-321: `move` exited with 0 on the word of restored peers

Status: fixed.

**Found by.** An independent test of the operator's tools. Listed as `leads/1`.

**How it showed.** Three members came back from backups, and the two that had the last writes were off. `move` exited with 0 without those writes.

**Cause.** A member's list counted if its store had the charter's id, which a backup keeps. Only the stewards can tell a backup from a restart.

**Fix.** A cohort needs the lists of t members whose stores the stewards have judged since they started, or else the lists of all its members. The roll call learns which are judged from an empty `AskClosed`, which a peer refuses until then. Only such members can vouch that a revision was never saved.

**Cost.** If peers have restarted without stewards and a member is gone for good, the owner must say with `--accept-restarts` that none was restored.

**Test.** `TestASalvageSaysIfMoreCanBeSavedOrItsListsMayBeBackups` in `survey`, and `TestACollectionOutlivesItsStewardsAndTheirKeys` in `e2e/outside`.
