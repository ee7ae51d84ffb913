# archive-6214: A change of case stopped a mirror on exFAT

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Every sync exited with 1, and deleted nothing below that name.

**Cause.** A name in another case was passed over, and nothing renamed it.

**Fix.** A sync renames it and goes into it. On such a disk a revision's path counts in any case. The rename takes two steps, since some disks ignore a change of case alone.

**Cost.** On such a disk, each older index that is asked is read whole.

**Test.** `TestAMirrorOnExFATFollowsAChangeOfCase` in `archive`.
