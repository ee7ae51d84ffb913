# repair-133: A restart made a holder forget that its stray proposals were owed a new wait

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. Five liars denied the proof of a proposal, and the holder's disk had no room for the proof that an honest member gave it. The holder restarted while the two honest members were away, and dropped the last bytes.

**Cause.** [store-41](store-41.md) kept in memory that a new wait was owed. But a disk that is too full for a proof still takes notes, so it had recorded that the old wait was over.

**Fix.** The note that has the waits also says whether a new one is owed.

**Cost.** The note of an earlier release lacks this, and is not used. So the grace periods that are running begin again at the upgrade, once.

**Test.** `TestARestartDoesNotCostAProposalItsNewWait` in `internal/protocol/peer/repair`.
