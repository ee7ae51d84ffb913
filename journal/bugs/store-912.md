# store-912: A peer does not wait for a disk that lay over another mount

Status: open.

**Found by.** It is what the wait of [store-820](store-820.md) had left.

**How it showed.** In a test of the store, which makes a log on the disk beneath, with the results of [store-911](store-911.md). Stewards use the same check.

**Cause.** The check asks only whether some disk is mounted at the point.

**Fix.** None has been built. The disk beneath would have to be told from a new one that an operator has mounted in its place.

**Cost.** None.

**Test.** `TestAStoreWaitsForADiskThatLayOverAnother` in `internal/storage/store`.
