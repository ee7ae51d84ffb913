# store-1053: A member cannot hand over a vote whose proof a failed sync has cut off

Status: fixed.

**Found by.** It is what the fix of [store-1050](store-1050.md) has left.

**How it showed.** In a test of the store. The proposal is no longer listed as pending, and its proof cannot be read. A handover that finds the proof at no other member may have to wait for a restart, which brings the vote back.
An independent test then showed it on the real programs, with the fault timed by a pause of the writer, at three members and at seven. The block's earlier revision could not be read. The cohort opened a gap, and with the local timers was written off within about a minute, after which its blocks read with `gap` and a restart did not help. No saved write was lost. `16b57e0d` does the same.

**Cause.** The index replaced the vote's row with the proof's, and cannot go back.

**Fix.** The store stops, and its peer [starts anew](../starting-anew.md) on what was durable. To serve the proof from memory had caused store-1050.

**Cost.** One term.

**Test.** `TestAVoteIsHandedOverThoughTheSyncOfItsProofHasFailed` in `internal/storage/store`, and `TestAPeerWhoseSyncsFailServesWhatItHasAndWritesOnceTheyWork` in `internal/peer`.
