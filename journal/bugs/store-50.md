# store-50: Bytes that came back with a file or a sector were deleted, if their bare proof had been released meanwhile

Status: fixed.

**Found by.** A test of random faults, during the work on the fixes. Who wrote it was not recorded.

**How it showed.** In a test that gave a former member's disk random faults, with an honest cohort that lacked the bytes. A voter writes the bytes in one record, and the proof in a later one. At a start the first was in a missing file, or its header in a sector that could not be read. So the store had a bare proof, and knew of no bytes to set aside. It released the proof against receipts for the proof alone. When the file or sector came back, the last bytes were gone with it.

**Cause.** The record of a removal does not say what was removed. The replay found the bytes, then the proof, and then applied the removal to both.

**Fix.** A store that has ever missed records notes that, and takes a bare proof only out of its index. So no removal in the log covers bytes that nobody has vouched for, and what comes back is a stray like any other. If its charter has been compacted away meanwhile, it is set aside, now also after a sector has come back.

**Cost.** In such a store, a bare proof that was released can come back after a crash, and is released again after a new grace. No format changes. A store whose loss was found by an earlier release has no such note.

**Test.** `TestTheReleaseOfABareProofDoesNotDeleteBytesThatComeBack` in `internal/storage/store`.
