# archive-247: In a cohort that had once lost terms, a stopped `move` left the owner's put buried

Status: fixed. It came with the fix of [archive-243](archive-243.md).

**Found by.** An attack on that fix, on the real programs.

**How it showed.** A run with `--accept-gap` was killed while it wrote drafts over the owner's puts. The next run, without the flag, exited with 4 and left the drafts on top.

**Cause.** Any gap in the block's log barred every write, also that of the owner's own content.

**Fix.** That write is barred only if revisions may have been lost after the newest.

**Cost.** None.

**Test.** `TestTheOwnersPutIsPutBackThoughTheNewCohortOnceHadAGap` in `client`.

**Since then.** An import has [taken the place of that mechanism](../export.md), and never writes over the owner without being told to. The tests above that served it are gone, and `TestAMoveThatSucceedsLeavesNothingBehindAndUndoesNothing` in `client` checks the promise after every run.
