# store-382: Members whose disks hung kept their seats, and the verdict was `ok`

Status: fixed.

**Found by.** An independent test on network file systems. Listed as `field/7`.

**How it showed.** The disks of three members hung during writes. No write was saved afterwards, though five peers were spare, and `status` often said `ok`.

**Cause.** Heartbeats and the status were made never to wait for the disk, and nothing timed it.

**Fix.** The store [times each call to its disk](../disk-health.md#slow-or-hung). After 5 s its member says that it is busy. After 20 s it reports the disk and sends no heartbeats, until the call ends.

**Cost.** Two atomic additions for each call. Writes return 20 s later than if the peers had died.

**Test.** `TestADiskThatLeavesACallUnansweredIsSlowAndThenHung` and `TestADiskThatIsAlwaysBusyIsNeverTakenForHung` in `internal/storage/store`.
