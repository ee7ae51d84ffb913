# writes-7: Full members refused a prune that had first to finish a pending write

Status: fixed.

**Found by.** The operating guide had already admitted it. Who first found it was not recorded.

**How it showed.** The operating guide admitted it, and a test now shows it. With three members full, a write got four votes, and every prune of that block was then refused for want of room.

**Cause.** As in protocol-16: the prune must finish that write first, and the full members had no room for it.

**Fix.** The exception of protocol-16 covers a full store too, which takes the bytes into the headroom that it keeps for handovers.

**Cost.** A full store can use that headroom sooner than the next handover would have, within the bounds of protocol-16.

**Test.** `TestAPrunePassesAfterAWriteThatFoundMembersFull` in `internal/protocol/client/quorum`.
