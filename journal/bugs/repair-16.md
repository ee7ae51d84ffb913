# repair-16: Once a member had 256 unresolved findings of a kind, a new loss was neither named nor filed

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** After 256 losses had been filed, a later one reached neither a book nor the ledger, so it would not have shown after an acknowledgement.

**Cause.** Only a resolved finding gave up its place. Omissions are never resolved, so their list filled too.

**Fix.** A finding makes way once the ledger has it, or its seat is gone. The book remembers a short digest of each that the ledger has, so that old losses do not take turns for ever. Findings about peers and terms make way by age, and stay counted.

**Cost.** Up to 10 MB of memory after a loss of 260,000 revisions. After a restart a member files its losses once more, and the ledger keeps 1,024, so beyond that number a restart of more than f members together can call for a second acknowledgement.

**Test.** `TestALossIsFiledHoweverManyCameBefore` in `internal/protocol/peer/repair`; `TestAFiledFindingMakesWayAndIsNoNewsAfterwards` and `TestANewOmissionIsNamedHoweverManyCameBefore` in `internal/wire/findings`.
