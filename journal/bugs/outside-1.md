# outside-1: Writes that failed for want of room stopped a cohort at its next term, which was then written off

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With three members full, a writer tried 100 MiB, and another member restarted. The verdict became `damaged`, strict reads had a gap, and nothing could be deleted, though nothing was lost.

**Cause.** Permits and drafts never asked whether the store had room, so each failed write stayed pending at the other four. The full three could not carry all that into the next term. The ledger took their delay for missing members.

**Fix.** A member refuses a permit or a draft for which it has no room, and a writer asks for a permit again after any failure, so failed writes leave nothing behind. The ledger's clocks for opening and writing off a gap stand still while full members are what a term waits for. It gives as many of their seats away as it takes, if candidates have room.

**Cost.** One more round trip for the write after a failed one. The ledger's rules change.

**Test.** `TestWritesThatFailedForWantOfRoomCostNoTerm` in `e2e/outside`, `TestDisksThatTakeNoWritesCostNoGap` in `e2e`, and `TestFullDisksAloneOpenNoGap` in `internal/protocol/steward/ledger`.
