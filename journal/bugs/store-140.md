# store-140: With no free byte, a restart cancelled a leave

Status: fixed. It is what [store-115](store-115.md) had left.

**Found by.** A trial of the operator's tools, on the real programs.

**How it showed.** A member with a full disk was told to leave, was given room, and was restarted five seconds later. It kept its seat, though `leave` had said that it would carry on.

**Cause.** The note of a leave lists cohorts, which takes a block of the disk, and a failure to write it was never tried again.

**Fix.** If the list cannot be written, the peer leaves an empty note, which stands for any cohort. It tries the list again every second. After a restart it writes the note again only if the list grows.

**Cost.** A peer that restarts while the note is empty no longer knows its earlier cohorts. So its leave ends only when every cohort of the network is open and has no gap.

**Test.** `TestALeaveIsNotedWithNoFreeByteAndInFullOnceThereIsRoom` in `internal/peer`.
