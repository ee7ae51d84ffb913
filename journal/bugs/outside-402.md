# outside-402: Tests could hide a new fault

Status: fixed.

**Found by.** An independent review of the tests. Listed as `K49`, `K52` and `K56`.

**How it showed.** A marked test passed for any failure, panic or hang. The scenario `everyday` passed with a leave that did nothing. The upgrade fixture allowed either verdict for its unstamped proofs.

**Cause.** Each check had been widened to let one expected outcome through.

**Fix.** A mark names the message that it expects, and a violation or a crash in a scenario ends a marked test before that message. A leaver that is switched off must be leaving, with no seats, by the ledger. The fixture pins `unanchored`.

**Cost.** None.

**Test.** `TestAMarkExpectsEveryKindOfFailureAndNoPass` in `internal/base/knownbug`, and `TestALeaveThatDoesNothingFailsTheRun` in `internal/lab/run`.
