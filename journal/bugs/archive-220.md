# archive-220: The `move` after a stopped one could leave the owner's put buried, even with exit code 0

Status: fixed, and amended by [archive-244](archive-244.md). It is what [archive-211](archive-211.md) had left.

**Found by.** The work that gave the random histories back the case that [archive-215](archive-215.md) names.

**How it showed.** A run that had accepted a short list was killed while it wrote drafts over the owner's put. In about a quarter of such histories, the next run left a draft on top. It either reported a conflict, or succeeded, if it was shown no more than had been moved.

**Cause.** The put was written again only by a run that reported a conflict, and that tried only once. Its one try lost to the write that the killed run had left pending.

**Fix.** Every run that would not end on the owner's content by itself first writes that content again, and then looks at the block anew. If the write meets a pending one, it tries again.

**Cost.** One more log of such a block.

**Test.** `TestTheRunAfterAKilledOneThatAcceptedAShortListPutsBackTheOwnersPut` and `TestAMoveWithNothingLeftToWritePutsBackTheOwnersPut` in `client`.

**Since then.** An import has [taken the place of that mechanism](../export.md), and never writes over the owner without being told to. The tests above that served it are gone, and `TestAMoveThatSucceedsLeavesNothingBehindAndUndoesNothing` in `client` checks the promise after every run.
