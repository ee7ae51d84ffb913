# stewards-344: A pruned collection stayed over its quota at former members

Status: fixed.

**Found by.** An independent test of writes, on the real programs. Listed as `commit/3`.

**How it showed.** Three peers stood in for a cohort for some seconds. After its block was deleted and pruned, their other cohorts refused writes to the almost empty collection. That broke N29.

**Cause.** A member judged by all that its store held of a collection. No order to prune reaches what a former seat has left there, which stays for a day.

**Fix.** A member leaves out what lay outside its seats at its last weighing.

**Cost.** For a heartbeat after such copies are released, only the stewards' count holds a writer to the quota at that member.

**Test.** `TestWhatAFormerSeatLeftBehindDoesNotCountAgainstAQuota` in `internal/protocol/peer/quota`.
