# store-31: A sector that kept failing and recovering held up the release of every copy in its cohort

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: one member took no copies, and a sector under one of the holder's failed for a sweep in every few. The holder released nothing, so it could never have left.

**Cause.** Each recovery began the wait of [repair-38](repair-38.md) again, for all the copies.

**Fix.** After one new wait, the other copies get a whole sweep in which to go before there is another. The copy that could not be read is kept meanwhile.

**Cost.** That copy stays until it has been readable for a whole wait, or every member has it. A restart of the holder allows one more new wait.

**Test.** `TestASectorThatComesAndGoesHoldsUpTheReleaseOfNoOtherCopy` in `internal/protocol/peer/repair`.
