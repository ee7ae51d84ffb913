# reads-891: With the stewards down, deleted names added a whole timeout to `ls`, `add` and `put`

Status: fixed.

**Found by.** An independent test of the waits of reads, on the real programs.

**How it showed.** `ls` took 20 s, against 12 s. It came with the fix of [reads-466](reads-466.md), and was never released.

**Cause.** A read waited for its whole call to have a tombstone confirmed, though no handover could end.

**Fix.** After a second of that wait, the client sends the probe that a failed call sends. If that blames the stewards, the wait ends at 2 s, as it used to.

**Cost.** One probe for such a read, shared by all that wait on one cohort. If the stewards fail after it, the read waits out its call. While they work, the list of folders waits for a handover that holds up a deleted folder.

**Test.** `TestAReadOfADeletedBlockWaitsLongOnlyIfAHandoverCanEnd` in `internal/protocol/client/quorum`, which has the bound of 3 s again.
