# store-881: A peer that had left exited with 1 if its stdout was on the failing disk

Status: fixed.

**Found by.** An independent test of the fix of [store-487](store-487.md), before its release.

**How it showed.** With `lanternpost peer >peer.log` on a disk whose syncs kept failing, `leave` exited with 0 and the peer with 1. Started again, as by a supervisor, the peer joined again.

**Cause.** Every command synced its stdout at the end, and failed if that did.

**Fix.** A daemon's stdout is only a log, and is not synced. That covers `peer`, `join`, `steward`, `gateway`, `up` and `demo`.

**Cost.** A power cut just after a daemon has stopped may lose the last lines of its log.

**Test.** `TestAStdoutThatCannotBeSyncedFailsACommandButNoDaemon` in `internal/app/cli`.
