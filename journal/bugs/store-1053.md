# store-1053: A member cannot hand over a vote whose proof a failed sync has cut off

Status: open.

**Found by.** It is what the fix of [store-1050](store-1050.md) has left.

**How it showed.** In a test of the store. The proposal is no longer listed as pending, and its proof cannot be read. A handover that finds the proof at no other member may have to wait for a restart, which brings the vote back.

**Cause.** The index replaced the vote's row with the proof's, and cannot go back.

**Fix.** To serve the proof from memory caused store-1050. The index would have to be able to go back, as for [store-944](store-944.md).

**Cost.** None.

**Test.** `TestAVoteIsHandedOverThoughTheSyncOfItsProofHasFailed` in `internal/storage/store` is marked.
