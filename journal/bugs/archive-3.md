# archive-3: `move` ignored a gap

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A stale revision became strictly fresh in the new network, and a lost block certainly absent, and the move exited with 0.

**Cause.** The move never looked at the gap in a cohort's charter.

**Fix.** It names each cohort that has a gap, leaves the blocks that the gap hides, and exits with 4. With `--accept-gap` it moves what is left, and still names those cohorts.

**Cost.** After a write-off, the owner must give the flag.

**Test.** `TestMoveDoesNotPassOffAGapAsAWholeCollection` in `e2e/outside`.
