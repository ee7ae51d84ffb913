# store-30: A store from a backup could grow before it had noted where it was opened

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: at the start of a store from a backup, its note could not be written, or could not be read. The fault passed, and the store grew and was restarted before the next heartbeat. It kept its id, so it could vouch for terms whose end it had forgotten.

**Cause.** [store-18](store-18.md) tried the note again at each heartbeat, and other writes could come first.

**Fix.** The store itself keeps the note, and writes it before any other record, unless it then finds an earlier one. That ends when the stewards have judged the store.

**Cost.** A store that cannot write this note takes no other record either.

**Test.** `TestAStoreFromABackupDoesNotGrowWithoutItsNote` and `TestANoteThatCouldNotBeWrittenIsNotWrittenOnceTheStoreIsChecked` in `internal/protocol/peer/membership`.
