# reads-466: During a long handover, a read of a deleted block is refused after 3 s, whatever `--timeout` says

Status: open. Listed as `disks/7`.

**Found by.** An independent test of disks and leavers, on the real programs.

**How it showed.** `get` exited with 4, while `get --strict` waited and exited with 3. That breaks P19 and P82.

**Cause.** An unconfirmed tombstone is final after `tombstonePatience`, which is 2 s. A handover can wait out a lease of 25 s.

**Fix.** None has been tried. The read could go on while members are taking over. `TestAReadOfADeletedBlockWaitsOutAShortHandover` expects the present bound, and would change too.

**Cost.** None.

**Test.** `TestAReadOfADeletedBlockWaitsForAHandoverAsLongAsItsCallerAllows` in `internal/protocol/quorum`.
