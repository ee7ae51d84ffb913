# archive-320: `move` exited with 0 while the old network still took writes

Status: fixed.

**Found by.** An independent test of upgrades. Listed as `upgrade/2`.

**How it showed.** The old stewards came back during a move, and a grantee saved a write. `move` exited with 0, and only the old peers had that write.

**Cause.** `move` listed once, at its start, and never asked whether the old network could write.

**Fix.** A salvage calls a roll before and after its listing. The network counts as writable if a quorum of stewards answers, or if fewer than t members of some cohort say both times that they hold no lease. `move` then exits with 4. Before it exits with 0 it lists again, under the same rule, and must find nothing new. The roll call uses only messages that `df229703` answers.

**Cost.** The old stewards must be stopped, and the collection is listed twice. Each roll call waits for silent nodes, and one may wait a lease. No move can know that stewards which are off will stay off, so the guide's first step is to see to that.

**Test.** `TestAMoveDoesNotSucceedWhileTheOldNetworkSavesMore` in `e2e/outside`, and `TestASalvageSaysIfMoreCanBeSavedOrItsListsMayBeBackups` in `survey`.
