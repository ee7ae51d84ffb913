# store-13: An owner could be shut out from deleting a block at full members

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test: after eight tombstones that got too few votes, a full member refused every further one for that block, however long the owner waited. With three such members, the block could not be deleted to make room.

**Cause.** The further tries of [store-7](store-7.md) were given only after a refusal for the quota.

**Fix.** A full member gives the owner the same tries, after the same waits, in its store's reserve.

**Cost.** An owner can gain three copies of a block in that reserve for each wait. A disk that has no reserve left still refuses.

**Test.** `TestAnOwnerWhoseTriesAreUsedUpAtAFullMemberCanDeleteAfterAWait` in `internal/protocol/peer/cohort`.
