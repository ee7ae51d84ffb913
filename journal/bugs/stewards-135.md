# stewards-135: Stewards whose disks take no writes can forget the last two leases' marks, so a recent backup passes

Status: open. It is what [stewards-130](stewards-130.md) has left. It can be narrowed, but not closed.

**Found by.** The developer who fixed stewards-130.

**How it showed.** In a test, a steward could not write its marks, heard a peer twice, and was restarted. It then did not know that peer's backup for one.

**Cause.** Marks follow the writes that they stand for, and a lease that was granted before the disk failed cannot be taken back. A steward learns of the failure at its next save, up to a lease later, and its last lease runs for one more.

**Fix.** What was tried is stewards-130, which holds room for the marks and stops leases when a save fails. To save before every lease would halve what is left, and would put the stewards' disks in the way of every heartbeat. It was not built. The lease that is running would remain.

**Cost.** None.

**Test.** `TestAStewardThatCouldNotSaveMarksGivesABackupAwayAfterItsRestart` in `internal/steward` is marked.

**Meanwhile.** It takes the disks of all the stewards that heard a peer failing, those stewards restarting before they can save, and that peer coming back from a backup made in the last 40 seconds of writing, or two minutes if the disks hung; a read is stale only if that happens to three members of a cohort, so mend a steward's disk before you restart it.
