# archive-628: A `move` that mends a lost copy can leave the block on that old revision

Status: open.

**Found by.** An independent test of the fix of [archive-620](archive-620.md), on the real programs.

**How it showed.** The oldest of three revisions rotted in the new network, whose quota had room for one more. `move` wrote it again, could not write the newest after it, and exited with 4. A strict `get` then gave the old content. That breaks P73. `df229703` wrote nothing, and wrongly exited with 0, which is worse.

**Cause.** [archive-324](archive-324.md) mends a copy by two writes, and the second can fail.

**Fix.** None has been tried. A check of the quota first would cure this case. An outage between the two writes would still leave the old content until `move` is run again.

**Cost.** None.

**Test.** `TestAMoveThatMendsALostCopyNeverEndsOnIt` in `client`.
