# reads-4: One liar could keep `move` from ever succeeding

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The liar listed the proof of a write that had been cut short and overtaken, whose bytes nobody has. Every run of the move exited with 4.

**Cause.** The move took every proof for a saved revision.

**Fix.** If t members that have kept all of their cohort's history do not list a revision, it was never saved. The move names it and still tries for its bytes, but does not fail for want of them.

**Cost.** None.

**Test.** `TestALiarsProofOfAWriteThatWasNeverSavedDoesNotFailAMove` in `e2e`.
