# archive-6902: A standby erased what another key had deleted in the first network

Status: fixed.

**Found by.** An independent test on real processes.

**How it showed.** A writer deleted a block, and the owner's `gc` erased it. The next import gave the standby a delete in force, and its `gc` erased the last copy.

**Cause.** All that was left was the erasure's tombstone, which the owner had signed, and its copy was a plain delete.

**Fix.** It is the bug of [archive-6202](archive-6202.md), whose fix makes that copy void.

**Cost.** None beyond that one's.

**Test.** `TestAStandbyKeepsWhatTheOldNetworkHasErasedSince` in `client`.
