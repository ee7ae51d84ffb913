# handover-4: A backup that was caught on a full disk passed for a crash at its second start

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A restored backup could not save its new id. After a restart it had the old one, and nobody remembered how far that store had got.

**Cause.** Heartbeats named the new id at once, so the stewards dropped the old one's mark. The peer lowered its own file of marks too.

**Fix.** The store knows which id a restart would bring back. Heartbeats give the mark under that one, and the peer leaves its file alone, until the new id is on disk. The new id is written before anything else that could raise the mark.

**Cost.** None.

**Test.** `TestABackupOnAFullDiskDoesNotPassForACrashAtItsSecondStart` in `internal/protocol/peer/membership`, and `TestABackupThatCannotSaveItsNewIDIsCaughtAgain` in `internal/storage/store`.
