# writes-7605: `cancel --since` succeeded, and an aborted `delete` then erased the folder

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A `delete` was stopped with Ctrl-C. `cancel --since` exited with 0, and had cancelled nothing. `gc` later finished the delete, and erased the folder. `--by` and `--prefix` did the same.

**Cause.** Without a name, `cancel` visited only the names whose logs had a picked order, and no log shows an unfinished write.

**Fix.** It first has each cohort list its unfinished writes, and also visits each name with a delete or a prune among those that the flags pick. It exits with 4 unless t members of each cohort have given their whole lists.

**Cost.** One more round for each cohort, which waits two seconds for a silent member. A cohort with over 4,096 unfinished writes gives no whole list.

**Test.** `TestACancelWithoutANameTakesBackADeleteThatWasCutShort` in `cmd/lanternpost`, and `TestOnlyUnfinishedDeletesAndPrunesCountAsOrders` in `internal/protocol/client/reclaim`.
