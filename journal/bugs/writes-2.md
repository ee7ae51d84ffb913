# writes-2: A conditional write could succeed on a revision below its own client's floor

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** After a whole network had been rolled back, a home that had seen a later revision could write `--if-absent`, or on an older revision, and was told that the condition held.

**Cause.** A conditional write was never given the floor.

**Fix.** It is refused if the cohort shows nothing as new as the floor. After a write-off that hides the floor, it is still judged by what is left, and says that there is a gap.

**Cost.** Such a home must write the block without a condition once.

**Test.** `TestAConditionIsNotJudgedByARevisionBelowTheFloor` in `internal/protocol/client/quorum`.
