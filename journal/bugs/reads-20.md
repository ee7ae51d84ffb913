# reads-20: A block was called absent while its lone holder was sending it over a slow line

Status: fixed.

**Found by.** A test of the fix of [sim-22](sim-22.md). Who made that test was not recorded.

**How it showed.** In a test of the fix of [sim-22](sim-22.md). Six members had lost a block of 90 KB, and the read had a tenth of 1 Mbit/s. It said "absent" after five seconds, where it had found the block before that fix if the members were far away.

**Cause.** A block of that size comes in one reply with its proof, so the claim stayed unproven until the last byte. If the holder was the member whose head comes with its copy, the read gave it only half a second, and that was so before sim-22 too.

**Fix.** Once t members have nothing, and a quarter of a second has passed, such a member is asked for its head and proof without the bytes. A proven revision is waited for as long as its bytes are moving.

**Cost.** One more small request to a member that is slow with its copy. A holder whose proof alone takes over five seconds is still not heard, which matters only if more than f members have lost a saved revision.

**Test.** `TestABlockIsNotCalledAbsentWhileItsLoneHolderIsSendingIt` in `internal/protocol/client/quorum`.
