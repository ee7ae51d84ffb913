# store-18: A failed read at a start could hide that a store was from a backup

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test: a store from a backup had grown before the stewards could judge it, and one read failed at its next start. It kept its id, so it could vouch for terms whose end it had forgotten. A read that failed during the check had the opposite effect: a whole store took a new id at its next start.

**Cause.** The note of the mark at which the store was first opened was taken for absent whenever it could not be read. It was then overwritten, or left behind.

**Fix.** Only `ErrNotFound` means that there is no note. Until the note has been read, heartbeats carry the lowest mark and the store is not judged. A note that could not be written, as on a full disk, hid a backup in the same way, so the store writes it before anything else; see [store-30](store-30.md).

**Cost.** A peer that cannot read its index hands over no term until it can.

**Test.** `TestAFailedReadDoesNotHideThatAStoreIsFromABackup`, `TestAFailedWriteDoesNotHideThatAStoreIsFromABackup` and `TestAStoreIsNotCheckedWhileItsNoteCannotBeRead` in `internal/protocol/peer/membership`.
