# writes-6001: `gc` erased the chunks of a put that then succeeded

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A gateway was paused when the commit of a large put had its votes. A delete marker was saved above it, and `gc` ran. The put got 200, and every read of its version lacked a chunk.

**Cause.** The fence finishes only the highest pending write, and the marker had covered the commit. So the sweep marked from a log that lacked it, and the proof was acknowledged afterwards.

**Fix.** A sweep seals the logs from which it marks, as in [writes-6000](writes-6000.md). Below level 8 it erases nothing.

**Cost.** As there.

**Test.** `TestNothingIsSavedBeneathASealedLog` in `internal/protocol/client/quorum`, and `TestASweepWithoutItsSealIsCaught` in `internal/lab/sim`.
