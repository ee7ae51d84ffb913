# archive-324: `move` counted copies whose bytes the new network had lost

Status: fixed.

**Found by.** An independent test of the operator's tools, and a recorded check of the promises.

**How it showed.** The bytes of a moved revision rotted at all its new members. The next `move` wrote nothing and exited with 0, though only the old peers had them.

**Cause.** A revision counted as moved if its proof was in the new log.

**Fix.** A move reads back each copy that an earlier one made. One that is not served, or that no more than f members hold, is written again, and the newest after it. If the owner has changed the block since, the move names the revision and fails.
[archive-628](archive-628.md) has since replaced those writes.

**Cost.** A repeated move downloads all that was moved before.

**Test.** `TestAMoveDoesNotCountACopyWhoseBytesTheNewNetworkHasLost` in `client`.
