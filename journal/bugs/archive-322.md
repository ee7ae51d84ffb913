# archive-322: `move` missed a gap that opened between a block's log and its write

Status: fixed.

**Found by.** A review of what earlier fixes had left. Listed as `archive-233`.

**How it showed.** From reading: a write-off after the log let the copy end a gap that nobody had accepted.

**Cause.** After a write-off, a condition is judged by what is left. Only the log looked for a gap.

**Fix.** Unless the gap is accepted, a move's write is also on condition that its charter has no gap above the block's newest revision.

**Cost.** None.

**Test.** `TestAWriteOnConditionOfNoGapIsRefusedAfterAWriteOff` in `quorum`.
