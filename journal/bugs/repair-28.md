# repair-28: A former member could never release a bare proof that the cohort turned away

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A writer left a withheld proof with a member as its seat ended. That peer offered it for ever, so its `leave` would never have ended.

**Cause.** Since [repair-8](repair-8.md), members ignore a stranger's bare proof of a superseded revision. A former member is a stranger to most of a large network, and only receipts let it drop anything.

**Fix.** Once the waiting of [repair-24](repair-24.md) is over, a holder drops a proof without bytes if t open members take the offer and still lack it. Had it been saved, a handover would have brought it to them, and they turn away none from a lost term.

**Cost.** None.

**Test.** `TestABareProofThatTheCohortTurnsAwayIsReleased` in `internal/protocol/peer/repair`.
