# protocol-17: A member that knew that it had lost a proof still confirmed "no such revision"

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A member whose record of a proof was damaged answered a query for that revision from an open term. With the first half of the fix, it did so again once the block had a newer proof.

**Cause.** The answer to a query by revision left out what the store had lost. And the store remembered a loss only while nothing newer was proven, which is enough for a read of the newest alone.

**Fix.** A member confirms no read by revision while the top of the block is lost. The store also keeps a note of each proof that it has lost, until that very proof is back or is pruned. Meanwhile the member neither denies that revision nor vouches for the block's log. A hole that has been filled is dropped from the note before its block is released, or it would come back.

**Cost.** The store has one more note. If more than f members have lost a proof that nobody else has, the block's log is unconfirmed until that revision is pruned.

**Test.** `TestAMemberThatHasLostAProofDoesNotConfirmThatThereIsNoSuchRevision` and `TestANewerProofDoesNotMakeAMemberForgetThatItHasLostAnOlderOne` in `internal/protocol/peer/cohort`, and `TestAHoleThatWasFilledDoesNotComeBackWhenItsBlockIsReleased` in `internal/storage/store`.
