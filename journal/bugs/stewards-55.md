# stewards-55: A request that a restart of consensus overtook was answered from an old ledger

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: a steward had let a request in when its consensus started again from a checkpoint. It then listed the peers and the findings of that old ledger, or said that a collection was not registered.

**Cause.** It looked whether it had caught up before it read the ledger, and only a heartbeat looked again. [stewards-39](stewards-39.md) had mended only how that mark is set.

**Fix.** If the ledger has been replaced during a request, the steward answers that it is catching up, unless it has taken a transaction.

**Cost.** Such a request has to be made again.

**Test.** `TestARequestThatARestoreOvertakesIsNotAnsweredFromTheOldLedger` in `internal/steward`.
