# outside-11: Stewards whose disks refused writes for a moment never voted again, and the ledger stopped

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** In the check from outside, all four stewards' disks took no writes for 8 s. Two ended and were restarted. The other two ran on with no error about consensus, and three minutes later no block had been agreed, so nobody could write.

**Cause.** CometBFT buffers its log, and a buffer that has failed once fails for ever. It syncs that log before it signs a vote. If that fails, it only logs the error and casts no vote. We took just its panics for a halt.

**Fix.** Any error from the system about that log ends the run of consensus. The steward says so, waits until its disk takes writes, and starts the next run.

**Cost.** None. A steward that starts on such a disk still exits with an error. A panic if the disk could not list the folder of the log was left, and is fixed as [stewards-28](stewards-28.md).

**Test.** `TestTheLedgerGoesOnAfterStewardsCouldNotWriteTheirLogs` in `internal/steward/comet`, and `TestDisksThatAllFailForAWhileLoseNothing` in `e2e/outside`.
