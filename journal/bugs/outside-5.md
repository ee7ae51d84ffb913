# outside-5: A client was told "no such revision" of a revision that it had itself saved

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Every node was put back to a backup. `get` was rightly refused, but `get --revision` of the saved revision exited with 3.

**Cause.** A read by revision ignored the floor.

**Fix.** Before it says that a revision at or below the floor is absent, the read asks for the log, which is refused unless the cohort can show the floor. It also refuses if the revision is the floor, or is the parent of one in the log, unless an order has pruned it. A client keeps only its floor, so it cannot know more of the older revisions that it has seen.

**Cost.** Such a read takes two more round trips when it finds nothing.

**Test.** `TestARevisionThatAClientHasSavedIsNeverAbsentToIt` in `e2e/outside`, and `TestARevisionThatAClientHasSeenIsAbsentOnlyOnceItIsPruned` in `internal/protocol/client/quorum`.
