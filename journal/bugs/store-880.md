# store-880: On a read-only home, `leave` gave wrong advice when it failed

Status: fixed.

**Found by.** An independent test of the fix of [store-487](store-487.md), before its release.

**How it showed.** A leaver had a read-only home and one rotten copy. It handed over all that it could read, and stopped. `leave` said that the peer had not handed its data over and should be started again, and named no reason.

**Cause.** The peer could not write `unaccounted`, and its lock could show only success.

**Fix.** The lock shows either ending. A waiting `leave` says that the disks may hold more and must be kept, and points to the peer's output for the reason.

**Cost.** Such a peer stops five seconds later. Only a `leave` that is waiting at the end finds out, and the reason is lost if the output goes to the same disk. Bytes that are set aside still make `leave` exit with 1, as documented, even if the members hold that revision.

**Test.** `TestLeaveSaysToKeepTheDisksThoughTheHomeCannotNoteItsDoubts` in `internal/app/cli`.
