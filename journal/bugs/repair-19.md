# repair-19: Auditors forgot their suspects at a restart

Status: fixed.

**Found by.** The review from outside of `b1b6fac` listed it, among what the documents had already admitted. Who first found it was not recorded.

**How it showed.** A member that never filled its seat was reported only by a neighbour that stayed up for 15 hours.

**Cause.** How long a suspect had been lacking its bytes was kept only in memory.

**Fix.** The store keeps it in a note, in steps of five minutes. Only the time for which the auditor has run counts.

**Cost.** One small synced note every five minutes for each such suspect.

**Test.** `TestAMemberThatNeverFillsItsSeatIsReportedThoughItsAuditorsRestart` in `internal/protocol/peer/repair`.
