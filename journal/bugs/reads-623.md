# reads-623: An early backup of a home could not read its collection while the stewards were down

Status: fixed.

**Found by.** An independent test of the operator's tools, on the real programs.

**How it showed.** The home had got its key from `status`, and was backed up before `register`. `get` exited with 4. That broke P65. It came with [archive-303](archive-303.md), and `df229703` does not have it.

**Cause.** Only the stewards were asked whether such a key has a collection.

**Fix.** If they do not say, a block that the peers list shows it too, even a deleted one.

**Cost.** The first such command waits for the stewards, and then asks every cohort.

**Test.** `TestAnEarlyBackupOfAHomeReadsWhileTheStewardsAreDown` and `TestAnEarlyBackupOfAHomeReadsADeletedBlockWhileTheStewardsAreDown` in `cmd/lanternpost`.
