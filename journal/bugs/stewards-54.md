# stewards-54: An error blamed the cohort when no steward heard any peer

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: all the members answered the caller, the stewards heard no peer at all, and the cause was given as the cohort.

**Cause.** [outside-45](outside-45.md) goes by how many live peers a steward does not hear. Once a quorum does not hear a peer, the ledger no longer takes it for live, so no steward seemed cut off.

**Fix.** If t members answer, and the ledger takes fewer than t peers in all for live, the cause is the stewards. One steward cannot bring that about by lying. The rule does not apply where too few peers are left ([stewards-63](stewards-63.md)).

**Cost.** None.

**Test.** `TestDiagnosisNamesTheCause` in `internal/protocol/client/survey`.
