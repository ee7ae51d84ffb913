# repair-41: A failed read of the index freed a member from its promise not to acknowledge

Status: fixed. [Certificates](../certificates.md) have since replaced lateness, and the tests of its promises have gone with it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A member had said that a revision came late. While its index could not be read, it was free to acknowledge that revision.

**Cause.** An error in reading the note of [repair-32](repair-32.md) was taken for no note.

**Fix.** A member that cannot read the note does not acknowledge, does not overwrite the note, and does not believe that the revision was never saved.

**Cost.** None.

**Test.** `TestAFailedReadDoesNotMakeASavedRevisionUnbacked` in `internal/protocol/peer/repair`.
