# store-381: One unreadable sector got an honest peer evicted

Status: fixed.

**Found by.** An independent test of failing disks. Listed as `keeping/1`.

**How it showed.** One sector of a block failed its reads at one member. Within two minutes the stewards had evicted it for sending no bytes.

**Cause.** A failed read went out as a copy without bytes, which is a denial. The member then acknowledged the steward's good bytes and threw them away, since its index said that it held them.

**Fix.** A failed read is answered with an error, which convicts nobody. A member [does not vouch](../disk-health.md) for a copy that it cannot read, and takes any good one in its place.

**Cost.** A copy may be written again after a failure that would have passed.

**Test.** `TestADiskThatFailsReadsConvictsNobody` in `internal/steward/audit`, and `TestACopyThatCannotBeReadIsNotVouchedForUntilItIsReplaced` in `internal/protocol/peer/repair`.
