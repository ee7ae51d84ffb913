# repair-8: Any writer could have all members report the loss of something that was never saved

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A writer gathered votes, overwrote the block, and showed the first proof eleven minutes later without bytes. The verdict was `damaged`.

**Cause.** Voters drop a superseded proposal after ten minutes. Members then answered its bare proof with "missing", and kept it all the same.

**Fix.** A member keeps a stranger's proof of a superseded revision only with its bytes, whether it is published or offered, unless the cohort has lost that term. If it was saved, reconciling brings it. For a proof that gets in all the same, see [repair-26](repair-26.md).

**Cost.** A member that gets the proof of a write after that of a later one, and never had the bytes, takes it from its neighbours a little later.

**Test.** `TestAWriterCannotHaveALossReportedOfWhatWasNeverSaved` and `TestAStrangerCanOfferASupersededRevisionOnlyWithItsBytes` in `internal/protocol/peer/repair`, and `TestAWriterAloneCannotMakeANetworkDamaged` in `e2e`.
