# stewards-35: The 257th change of council would have stopped the network

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** It was found by reading. `nominate` let through any number of changes. After 256 of them, no steward could have read another's answer when it started.

**Cause.** Messages list every change, and hold at most 256.

**Fix.** `nominate` refuses one more. The ledger itself does not check, but the change takes the votes of over two thirds of the stewards.

**Cost.** None.

**Test.** `TestNominateRefusesMoreChangesThanAMessageHolds` in `internal/steward`.
