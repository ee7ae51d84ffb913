# store-7: An owner at its quota could be shut out from deleting or pruning a block

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A writer with a grant left half-voted tombstones on a block until no more passed. The owner's delete and prune were then refused too, however long it waited. Three unfinished writes were enough to stop a prune.

**Cause.** The fixes of admitted-1 and repair-9 bound the tries that pass over a quota, and nothing ever gave any back.

**Fix.** An owner whose tombstone or order is refused gets three more tries in that cohort after a minute. Each later wait is twice the last, and the refusal says how long it is.

**Cost.** An owner that only wants room can gain three copies of a block for each wait: under 60 in a year, unless the members restart. If the collection grows elsewhere in a member's store meanwhile, only the first of the three tries is sure to pass. For a member whose disk is full, see [store-13](store-13.md).

**Test.** `TestAnOwnerWhoseTriesAreUsedUpCanDeleteAndPruneAfterAWait` in `internal/protocol/peer/quota`.
