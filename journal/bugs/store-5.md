# store-5: Bytes whose proofs were in a missing file were deleted after ten minutes, if the index could not name them

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A file with 30 proofs was missing for a quarter of an hour, and their bytes were in other files. If the index was gone too, or the power failed during the rebuild, or a second missing file came back first, the bytes had been deleted when the file returned.

**Cause.** Without its proof, a revision is replayed as a pending proposal, which expires once a newer one is proven. The fix of repair-4 told the two apart by the old index, and kept what it had learned in memory until the rebuild was over.

**Fix.** After a loss, or when a file is put back, the store notes the last term of its pending proposals. None of that term or an earlier one expires. They stay until they are proven, pruned or released.

**Cost.** A store that has had a loss keeps the bytes of earlier lost races, which are charged to their collections anyway.

**Test.** `TestBytesWaitForTheirProofsThoughTheIndexHasForgottenThem` in `internal/storage/store`.
