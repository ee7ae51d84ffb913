# sim-9: The judges let a write of unknown outcome excuse every conflict, and did not judge its own condition

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Histories written by hand passed, though a conflict in them was false, or a read showed a conditional write committed on the wrong revision. A correct one, in which rivals committed a write twice more, was reported. The simulator's older runs judged no conflict at all.

**Cause.** The judges did not use the revision that a conflict names, and took any write of unknown outcome for a possible winner. The check from outside, and the lab on blocks with deletes, judged only conditional writes that had returned as saved.

**Fix.** The revision that a conflict names counts as saved, is read back, and is judged. A conditional write of unknown outcome can have replaced only what it expected. Every commit that anybody saw is judged by its write's condition. A revision that is not saved may be committed again any number of times. The simulator requires t acknowledgements of the winner.

**Cost.** None.

**Test.** `TestPlantedBugsAreCaught` and `TestWhatTheDesignAllowsIsNoViolation` in `internal/lab/check`, `TestAWriteOfUnknownOutcomeExcusesOnlyWhatItCanHaveDone` in `e2e/outside`, and `TestPlantedBugsAreCaught` in `internal/lab/sim`.
