# repair-90: Restarts made a member drop the superseded proposals that it must keep

Status: fixed. Since [repair-150](repair-150.md), no proposal expires at any time.

**Found by.** An independent review of the fix of [repair-20](repair-20.md).

**How it showed.** In a test of the fix for [repair-20](repair-20.md). A seated member restarted a few times, and had then dropped a proposal whose proof its writer could still show.

**Cause.** Upkeep begins before a peer has heard of its seats, and so took every proposal for a stray. It marked them at one start, and dropped them at the next.

**Fix.** For a grace period after a peer starts, no proposal expires. That also covers the seats that it had lost just before.

**Cost.** After a restart, superseded strays may stay until they are released.

**Test.** `TestRestartsDoNotLetSupersededProposalsExpire` in `internal/protocol/peer/repair`.
