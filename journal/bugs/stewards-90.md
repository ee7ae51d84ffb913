# stewards-90: A full disk made the ledger write a gap off at once

Status: fixed. It came with the fixes for full disks, in `366c3de7`.

**Found by.** The check of the promises from outside, on the real programs.

**How it showed.** Three members of a cohort were away for seven seconds, so it got an incomplete term. One of the five that were present had a full disk. The gap was written off 1.3 s after it had opened, where the write-off time was 25 s. All the members came back with their stores, but the verdict stayed `damaged` and the cohort's older blocks kept their gap. That broke P32, P33 and P76.

**Cause.** The stopwatch of the search stands still while too few members have room. The test for a write-off did not ask whether it was running, and took its start to be the start of the ledger. So on any ledger that was older than one write-off time, the pause ended the search.

**Fix.** The time can run out only while the stopwatch runs.

**Cost.** A gap stays open for as long as too few members have room, unless the stewards vote for a `write-off`. The ledger decides otherwise in just this case. Its rules stay at version 4, which no release has had before this one; a steward of an earlier commit of that version would part from the others when the case arose.

**Test.** `TestFullDisksDoNotHastenAWriteOff` in `internal/protocol/steward/ledger`.
