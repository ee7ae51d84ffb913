# store-113: A peer whose disk has no free byte cannot release its copies, so `leave` does not end

Status: fixed.

**Found by.** A trial of the fixes to the store, on the real programs.

**How it showed.** Other files took every byte of a member's disk, and its operator ran `leave`. Its seats moved and the verdict was `ok`, but the command still waited after 100 s. Nothing is lost. It ended within 5 s once there was room.

**Cause.** A release writes two notes and then a removal for each copy, and the log can take none of them. A store leaves room for these itself, but cannot keep other programs from taking it.

**Fix.** A peer's store holds some bytes in advance, in `store/spare`, and gives them up when a release is about to drop copies from a disk with next to no room. Earlier releases pass over that folder. Dropping the copies without the notes was ruled out: the notes keep a former member from telling a later handover that it never had what it has dropped.

**Cost.** 128 KiB, or 256 to 512 bytes for each revision if that is more, which counts against `--max-disk`. A program that goes on filling the disk can take the freed bytes first, and a store that has never had room has no spare.

**Test.** `TestAStoreWithNoFreeByteReleasesACopy` and `TestAStoreWithNoFreeByteReleasesCopiesOnARealDisk` in `internal/storage/store`. The first used to shrink the disk below what was in use, so that no deletion gave a byte back. It now takes every free byte, as another program would. `TestAHolderWithNoFreeByteReleasesItsCopies` in `internal/protocol/peer/repair` shows that a release gives up the spare.
