# archive-84: A gap that healed between two reads stayed on the list of folders for good

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** On starved cores `TestTheMixedLoadAmidBadDisksGetsNoWrongAnswer` ended with a list of folders that had a gap, though every gap had healed and nothing was written off. The gap came to stay just as the list's cohort healed, while several `add`s were running. The cause below was found by reading, and fits those times; the run kept no trace that proves it.

**Cause.** A read of the list that is refused with a gap is repeated without floors, and the part then counted as having a gap whatever the second read showed. If the gap had healed in between, that read was confirmed, so `add` took the gap for one that was written off, and wrote its mark into the volume.

**Fix.** If the second read shows no gap, the first is made again. The part has a gap only if that still gives no answer.

**Cost.** One more read in that case.

**Test.** `TestAGapThatHealsBetweenTwoReadsLeavesNoMarkOnTheList` in `archive`.
