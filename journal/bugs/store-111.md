# store-111: A peer with no free inodes could finish neither a handover nor a release

Status: fixed.

**Found by.** A trial of the fixes to the store, on the real programs.

**How it showed.** `leave` did not end on a member that had no free inodes and whose last file was full. Three such members could also keep a term from opening, which was one half of the gap in [store-110](store-110.md).

**Cause.** [store-90](store-90.md) let only removals and orders to prune past the end of the last file. A release must write notes before it removes anything, and a handover brings proposals and proofs, and ends with a note.

**Fix.** Notes and what a handover brings go into the last file too, until it has twice its usual size. Removals and orders may go on to three times that size and compaction to five, so neither has less room than it had. The notes are still written before the removal.

**Cost.** The last file can grow to five times its usual size, or 5 MiB if that is more. Each such record costs a sync, since a new file is tried first. The room for handovers and notes is about a 32nd of the disk, and at most 64 MiB. Once that is used up they are refused as before, but the member now counts as full, so no gap is opened.

**Test.** `TestAStoreWithNoFreeInodesTakesPartInAHandover` and `TestAStoreWithNoFreeInodesReleasesACopyAndNotesThatFirst`, which cut the power at every write, and `TestHandoversAndNotesLeaveRoomToPruneWithNoFreeInodes`, in `internal/storage/store`.
