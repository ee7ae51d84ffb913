# repair-70: A holder that had stood still for days offered its last copy only once

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. Five liars gave receipts. The holder's process was paused, or its index could not be read, for longer than its wait lasts. When it went on, the two honest members were away for a moment, and it dropped the last copy.

**Cause.** [repair-38](repair-38.md) covered a copy that could not be read in a sweep. With no sweep at all, nothing was noted, and all the time since the last one counted as waiting for every member.

**Fix.** If more than a grace passes with no round that can read the store, the holder treats that as it does time in which it was cut off. So it does if one round takes that long, and over an hour. For rounds that can read only a part of the store, see [store-41](store-41.md).

**Cost.** After such a standstill, a member that takes no copy holds up a release for the rest of its eight sweeps.

**Test.** `TestAHolderDoesNotSpendItsPatienceWhileItCanOfferNothing` in `internal/protocol/peer/repair`.
