# store-6: One damaged record made a store cut off the whole records after it, which it had synced

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Ten writes shared a sync, the power failed, and a bit flipped in the first. The next start cut all ten off the file. The same happened at the end of an older file when the last one was missing.

**Cause.** Damage that no seal covers was taken for a torn write. But a seal is not durable until the next sync, and the end of a file gets none.

**Fix.** The log is told how far the peer's mark and the saved index say that it was synced. A whole record before that point counts as a seal, so only the damaged one is lost, and it is set aside.

**Cost.** None. If the power fails within the second before the mark is noted, and those very records rot, they still cannot be told from a torn write.

**Test.** `TestRecordsThatAreKnownToBeSyncedAreNotCutOffAsATornWrite` and `TestTheEndOfAnOlderFileIsNotCutOffAsATornWrite` in `internal/storage/store`.
