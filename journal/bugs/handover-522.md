# handover-522: A gap is written off while members that returned just in time are being merged

Status: open.

**Found by.** A reading of the ledger, in the study of [outside-521](outside-521.md).

**How it showed.** In a test of the ledger, with the public timings: three members are back a minute before the week is over, and the gap is written off before five minutes of merging have passed. Their copies are repaired, but the cohort's older blocks keep their gap, against P33.

**Cause.** `writtenOff` goes by the time for which the members have looked, and not by whether the stewards hear the missing again.

**Fix.** None was tried. The write-off could wait for one handover's time after the missing are heard, once for each gap. All stewards must agree on when a charter is issued, so that takes a new level of the ledger's rules.

**Cost.** None.

**Test.** `TestAGapIsNotWrittenOffWhileThoseWhoHaveReturnedAreMerged` in `internal/protocol/ledger`.

**Meanwhile.** Bring missing members back an hour or more before the write-off.
