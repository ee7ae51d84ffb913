# admitted-5: Any writer could make the whole network `damaged`, though nothing was lost

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** This is the same bug as [repair-8](repair-8.md).

**Cause.** See there.

**Fix.** See there.

**Cost.** See there.

**Test.** `TestAWriterCannotHaveALossReportedOfWhatWasNeverSaved` and `TestAStrangerCanOfferASupersededRevisionOnlyWithItsBytes` in `internal/protocol/peer/repair`, and `TestAWriterAloneCannotMakeANetworkDamaged` in `e2e`.
