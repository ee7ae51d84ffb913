# archive-4: `move` dropped a revision that had the same write id as the one before it

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A writer used one id for a draft and for the final text. Only the draft was moved, and the move succeeded.

**Cause.** Neighbours in a history were taken for one retried write by their id alone, which the writer chooses.

**Fix.** They are one write only if their content is the same too.

**Cost.** None.

**Test.** `TestAMoveKeepsTwoRevisionsThatShareOnlyTheirID` in `e2e`.
