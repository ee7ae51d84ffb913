# repair-393: A clash was never reported if the lost revision returned while the stewards were down

Status: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** Five written-off holders came back during an outage of the stewards. Their revision was back in the log, beneath one that had been written without it, and `findings` never had a `clash`.

**Cause.** A clash is judged once, as the proof arrives. A member went by its finished handover only if its term was open, which takes a lease.

**Fix.** It goes by the handover as long as its store has the id that the charter names, and has released nothing there since.

**Cost.** None.

**Test.** `TestAClashIsReportedByAMemberThatHasNoLease` in `internal/protocol/peer/repair`.
