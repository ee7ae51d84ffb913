# stewards-135: Stewards whose disks take no writes can forget the last two leases' marks, so a recent backup passes

Status: fixed. It is what [stewards-130](stewards-130.md) had left.

**Found by.** The work on stewards-130.

**How it showed.** In a test, a steward could not write its marks, heard a peer twice, and was restarted. It then did not know that peer's backup for one.

**Cause.** Marks follow the writes that they stand for, and a lease that was granted before the disk failed cannot be taken back. A steward learns of the failure at its next save, up to a lease later, and its last lease runs for one more.

**Fix.** A steward grants a lease only once the mark in that heartbeat is durable. It appends the marks to a log, and [syncs them in groups](../backups.md#no-lease-outlives-its-mark). The spare file and the timer are gone.

**Cost.** A lease for a peer that is being written to comes a sync later. A steward on a full disk grants none, where the spare file let it go on. What a peer writes during its last lease is still beyond its mark.

**Test.** `TestAStewardThatCouldNotSaveMarksGivesABackupAwayAfterItsRestart`, `TestAStewardThatIsKilledJustAfterALeaseHasItsMark` and `TestAStewardWithAFullDiskGrantsNoLeaseWhoseMarkIsNotSaved` in `internal/steward`.
