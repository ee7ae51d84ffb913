# store-11: A failed sync of the index's folder could crash a peer

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test that fails one operation on Pebble's files after another, the process ended with a panic.

**Cause.** Pebble panics if it cannot sync its folder after it has begun a new manifest, and it may do that on a goroutine of its own.

**Fix.** Pebble is not told of that failure. The table notes it as damage, so that no later write counts as saved, and the index is rebuilt. No other failed read, write or sync made the table give a wrong answer, hang or stay broken.

**Cost.** Any failed sync of that folder costs a rebuild, as a failed write of the manifest does.

**Test.** `TestPebbleGetsOverAFaultAtAnyPoint` in `internal/storage/store/disk`.
