# store-3400: A passing fault of the disk can be taken for a bad sector, and the index rebuilt

Status: fixed.

**Found by.** `TestPebbleGetsOverAFaultAtAnyPoint`, once in CI, on a busy host.

**How it showed.** Reads failed for a moment, and the index was called damaged. Nothing is lost by that, but a large store takes long to rebuild.

**Cause.** Three failures of one file in a row meant damage, on the assumption that Pebble's retries are 30 s apart. Writes and merges both report failures, so three can come at once. We found that by reading, and did not see the failure again.

**Fix.** Failures within 20 s count once.

**Test.** `TestFailuresInOneSpellCountOnce` in `internal/storage/store/disk`.
