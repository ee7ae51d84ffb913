# repair-38: A copy that its holder could not read for the whole wait was then offered only once

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Five liars gave receipts, and the holder's disk would not read its copy. When the disk came back the two honest members were away for a moment, and the holder dropped the last copy.

**Cause.** The wait for the honest members ran out while there was nothing to offer them.

**Fix.** The holder notes on disk each copy that it could not read for an offer, or whose bytes are set aside. Once it can read one again, the wait for every member begins afresh. We did not stop the wait meanwhile, since one bad sector would then hold up every other copy.

**Cost.** A release can come one wait later after such a recovery; see [store-31](store-31.md) for a sector that comes and goes. Each stray costs a sweep one more look at the index.

**Test.** `TestAHolderWaitsAfreshWhenItsBytesComeBack` and `TestAnUnreadableCopyHoldsUpTheReleaseOfNoOther` in `internal/protocol/peer/repair`.
