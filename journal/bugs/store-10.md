# store-10: A store that could not read its index said that it had lost nothing and dropped nothing

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. If the fault lasted for just that question, a member with a lost proof could count in a handover. One that had dropped its proposals could hand over what was left as if it were all.

**Cause.** `Lost`, `Vouch` and `DroppedSince` took a failed read for an empty answer.

**Fix.** `Vouch` and `NoteDropped` return the error. `Lost` and `DroppedSince` give the answer that is safe: all that may be lost, and yes.

**Cost.** None.

**Test.** `TestAStoreThatCannotReadItsIndexVouchesForNothing` in `internal/storage/store`.
