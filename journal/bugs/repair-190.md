# repair-190: A member whose disk took no writes reported the loss of bytes that it had been served

Status: fixed. It is the part of [repair-180](repair-180.md) that its fix missed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. A member's disk had become read-only. The only holder of some revisions was away for five minutes at a time, and served them in between. The member reported a loss after the fifth absence.

**Cause.** Bytes that were not stored ended a wait only if the store said that it was full. A write that failed in another way left the wait where it was.

**Fix.** If the store fails to take bytes, the member checks them against the proposal itself. If they match, it goes on as a full member does.

**Cost.** Such a member downloads and throws away as much as a full one.

**Test.** `TestAMemberWhoseDiskTakesNoWritesDoesNotAddUpAHoldersShortAbsences` in `internal/protocol/peer/repair`. `TestJunkDoesNotEndALossAtAMemberThatCanStoreNothing` shows that wrong bytes end no report.
