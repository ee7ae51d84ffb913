# archive-628: A `move` that mends a lost copy can leave the block on that old revision

Status: fixed.

**Found by.** An independent test of the fix of [archive-620](archive-620.md), on the real programs.

**How it showed.** The oldest of three revisions rotted in the new network, whose quota had room for one more. `move` wrote it again, could not write the newest after it, and exited with 4. A strict `get` then gave the old content. That breaks P73. `df229703` wrote nothing, and wrongly exited with 0, which is worse.

**Cause.** [archive-324](archive-324.md) mended a copy by two writes, and the second could fail.

**Fix.** This was the third bug in the mending of copies, after that and [archive-620](archive-620.md), so it no longer writes. The new network still has the proof, and a move sends the members the bytes that go with it, and reads them back. That also works if the owner has changed the block since.
A check of the quota would have raced with other blocks, and done nothing for an outage between the two writes.

**Cost.** Each member is sent a whole copy.

**Test.** `TestAMoveDoesNotCountACopyWhoseBytesTheNewNetworkHasLost` in `client`, which now forbids a new revision.
