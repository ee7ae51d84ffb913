# store-1052: A repeated `add` took a revision for saved while its proof awaited its sync

Status: fixed.

**Found by.** Reading the code, during the fix of [store-1050](store-1050.md).

**How it showed.** On seven real peers, whose syncs of a manifest's proof took 5 s and then failed. The `add` was killed and repeated meanwhile. The repeat exited with 0 at once, and after a restart `restore` gave the revision before. That broke P4, P37 and P38. The repeat now exits with 6.

**Cause.** A member shows a proof as soon as its store has it, as in [reads-742](reads-742.md). Three such claims made a block `Kept`, and `add` then did not write it again. `move` relies on `Kept` too.

**Fix.** To a query that wants no bytes, a member says `Held` only if the proof and the bytes are synced, or stand in for parts that are. It does not wait, and its next step of upkeep syncs. A query wants bytes if it sets `MaxBytes` or `TakesCaches`, as those of every read of bytes and of `where` now do, and is answered as before. Two decisions of `add` went by a read of bytes, and now read the proof alone too: that the list has the folder's name, and that a conflict was with its own write.

Hiding unsynced bytes from every query would have refused reads just after a write. Waiting for the sync would have held them up beside a slow disk.

**Cost.** An `add` of a folder that is listed makes one more read, beside its uploads. An `add` or a `move` that meets an unsynced revision writes it again. Members of earlier releases still vouch for what they have not synced. A read can still raise a floor to such a revision, as in reads-742.

**Test.** `TestWhatAMemberShowsAsHeldSurvivesAPowerCut` and `TestAnUnsyncedRevisionIsServedAtOnceAndVouchedForAfterUpkeep` in `internal/protocol/peer/cohort`, and `TestAnAddDoesNotRelyOnAWriteThatAwaitsItsSync` in `archive`.
