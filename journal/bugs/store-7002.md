# store-7002: A block that was deleted 64 times in each retention was never erased

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A block was deleted again five times a second. Three retentions later its content could still be read, and `gc` had freed nothing.

**Cause.** A member read only the newest 64 tombstones, of which none was due.

**Fix.** That of [store-7001](store-7001.md).

**Cost.** As there.

**Test.** `TestAnOrderStandsBeneathAnyNumberOfOthers` and `TestAMemberAnswersAsTheWholeLogDoes` in `internal/protocol/peer/dispatch`.
