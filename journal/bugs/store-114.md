# store-114: With no free inodes, prunes used up the room for handovers

Status: fixed. It is what [store-111](store-111.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** Three members had no free inodes, and the owner pruned some large blocks. A healthy member then restarted, and the new term never opened. That broke P59.

**Cause.** Both kinds of record were limited by the length of the one last file, and prunes may take that further than handovers may.

**Fix.** Handovers and notes count what they have written there. Until that is a file's worth, they may go on beyond the limit of the prunes.

**Cost.** The count is kept in memory, so over several restarts handovers can take the room of prunes. Compaction keeps a file's worth in any case, where it had two.

**Test.** `TestPrunesLeaveRoomForAHandoverWithNoFreeInodes` in `internal/storage/store`.
