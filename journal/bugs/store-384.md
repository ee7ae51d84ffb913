# store-384: A mark that could not be read passed for none

Status: fixed.

**Found by.** A review of the places where an unknown passes for zero.

**How it showed.** In a test: a peer opened its store unchecked when the file that says how far the store had got could not be read.

**Cause.** `readMark` dropped the error.

**Fix.** The store takes a new id, as one that is behind its mark does. The peer reports that, and serves what it has. An absent or empty file still means that no mark was noted.

**Cost.** Its cohorts need a new term, in whose handover it does not count. So three such members at once bring about a write-off, though their stores may be whole. [store-580](store-580.md) has replaced this fix for that reason.

**Test.** `TestAMarkThatCannotBeReadIsNotTakenForNone` in `internal/peer`.
