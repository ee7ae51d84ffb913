# outside-8: A paused process hung every command that shared its home

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A gateway was stopped while it held the lock on `floors`, and `get --timeout 2s` had not returned after 20 s.

**Cause.** The wait for that lock had no bound.

**Fix.** It is given up after `--timeout`, or after 10 s if there is none, with an error that names the file. Later calls of that process fail at once until the lock has been released.

**Cost.** A call fails if another process takes that long over the file, as on a disk that has stalled.

**Test.** `TestAPausedGatewayDoesNotHangTheCommandsOfItsHome` in `e2e/outside`, and `TestAProcessThatKeepsTheLockCostsOthersOnlyTheirPatience` in `internal/storage/floors`.
