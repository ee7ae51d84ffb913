# sim-10: In the check from outside, any write-off excused too much

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Some tests stopped holding the network to the promises within f as soon as it reported a write-off, so a wrong write-off would have hidden itself. After one, the mixed load also took an `ls` with any caveat for one that works.

**Cause.** Nothing asked whether the faults had earned the write-off, or whether the caveat was a gap.

**Fix.** A write-off fails such a test unless more than f peers were away together for that long, not counting those who had been replaced. It then excuses only an `ls` that has a gap.

**Cost.** None.

**Test.** `TestOnlyALongAbsenceOfManyEarnsAWriteOff` and `TestAWriteOffExcusesOnlyTheGapOfAList` in `e2e/outside`.
