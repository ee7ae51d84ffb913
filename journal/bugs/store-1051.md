# store-1051: A disk whose syncs took 11 s was called hung

Status: fixed.

**Found by.** An independent test of the fix of [store-943](store-943.md). No release has it.

**How it showed.** The peer filed `corruption` every 22 s, though no call took 20 s.

**Cause.** A write to the home had the time of one call. It is two syncs, and may wait for another write to the same file.

**Fix.** Each write to the home is timed by itself, and has 80 s.

**Cost.** A disk that hangs only in the home is found after 80 s, not 20. With three such members, writes were saved again within two minutes. A write that waits behind several others can still pass the bound, if each sync takes over 10 s.

**Test.** `TestAWriteBesideTheStoreHasTheTimeOfFourCalls` in `internal/storage/store`.
