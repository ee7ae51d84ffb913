# repair-388: After orderly restarts, members reported as lost what former holders had

Status: fixed.

**Found by.** An independent test of slow leavers. Listed as `disks/2`.

**How it showed.** Seven leavers on slow lines still had the bytes when their successors were restarted in turn. Within 25 s the verdict was `damaged`, with some sixty losses.

**Cause.** The list of former holders was only in memory, so a restarted member never asked them.

**Fix.** The store keeps the list while it lacks any bytes.

**Cost.** A note of up to 256 contacts, written and synced after a handover that has changed it.

**Test.** `TestAMemberThatRestartsStillAsksTheFormerHolders` in `internal/protocol/peer/repair`.
