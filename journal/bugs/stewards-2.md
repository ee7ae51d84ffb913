# stewards-2: After a power cut, one bad member kept its cohort closed, and then gave it a gap

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A liar dawdled in each handover and kept saying that it had restarted. No term opened for 32 terms, and then one opened with a gap.

**Cause.** The ledger began a new term for a restarted member after a lease and a quarter, which is just less than a liar can make a handover last.

**Fix.** A handover that t members could finish gets twice that, and each further try gets as long again as all before it, so one of any length ends. A term that names the restarted members is tried before a gap is opened.

**Cost.** A handover that does need a restarted member waits 50 s for it with the public timings, and not 25 s.

**Test.** `TestOneMemberThatKeepsRestartingCannotKeepItsCohortClosed` in `e2e`, and `TestAHandoverOfAnyLengthEndsThoughAMemberKeepsRestarting` in `internal/protocol/steward/ledger`.
