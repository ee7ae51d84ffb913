# store-20: A stranger could lengthen an owner's wait to delete or prune

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: a stranger asked for permits, or sent an old tombstone again, while repair made the collection grow. The owner, who had made no further try, was told to wait 68 hours.

**Cause.** The further tries of [store-7](store-7.md) began with any request in the name of the owner, signed or not. Growth from elsewhere then used them up, and the wait doubled.

**Fix.** Only a signed proposal that the member has not seen begins the tries. Other requests end none that would still pass.

**Cost.** None.

**Test.** `TestAStrangerCannotLengthenAnOwnersWait` in `internal/protocol/peer/cohort`.
