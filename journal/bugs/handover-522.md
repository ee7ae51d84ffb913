# handover-522: A gap is written off while members that returned just in time are being merged

Status: fixed.

**Found by.** A reading of the ledger, in the study of [outside-521](outside-521.md).

**How it showed.** In a test of the ledger, with the public timings: three members are back a minute before the week is over, and the gap is written off before five minutes of merging have passed. Their copies are repaired, but the cohort's older blocks keep their gap, against P33.

**Cause.** `writtenOff` goes by the time for which the members have looked, and not by whether the stewards hear the missing again.

**Fix.** From level 6, the write-off waits for three handover times after a member of a missing term returns with its store. That adds at most t such waits, so members who come and go cannot keep a gap open. A vote, or t members with nobody left to ask, still ends it at once.
No cure without a level was found. Members can stop the old rule's clock only by saying that they are full or gone, and that moves their seats.

**Cost.** A new level, below which the bug remains. A write-off can come 45 minutes later with the public timings, and at most 3.75 hours later.

**Test.** `TestAGapIsNotWrittenOffWhileThoseWhoHaveReturnedAreMerged` and `TestMembersThatKeepReturningDelayAWriteOffOnlySoLong` in `internal/protocol/steward/ledger`.
