# outside-521: The test of two short absences had two long ones

Status: fixed.

**Found by.** CI. Its message was lost, so it may have failed by this or by [archive-520](archive-520.md).

**How it showed.** In 2 of 7 starved runs, a conditional write was judged without a saved revision, and said so with `gap`. That broke the rules "conflict is real" or "condition held".

**Cause.** The test holds the network to every promise, because "a write-off takes 40 s" and each absence takes 30. But it ran on `up`, whose write-off has always taken 25 s. Each of 14 runs had 20 to 31 write-offs, after which a condition is rightly judged by what is left. The test passed only if the sleepers' copies or a plain write came first.

**Fix.** The test founds a network with the timers of `up` and the write-off of 40 s that it names. Its faults, load, seeds and rules are unchanged.

**Cost.** The founding takes a few seconds more. Below level 6, a host on which the sleepers cannot be merged in about 15 s still gets a write-off, by [handover-522](handover-522.md).

**Test.** `TestTwoShortAbsencesExcuseNoStaleRead` in `e2e/outside`.
