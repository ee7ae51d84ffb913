# verdict-18: The verdict was `ok` while one steward was cut off from the others, or from the peers

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** The steward answered the survey, though it could not help to renew a lease or replace a peer.

**Cause.** How long the ledger had stalled counted only if more than f stewards said so, and no steward said whom it heard.

**Fix.** A steward's word on itself now counts: if its own ledger has stalled for a lease, or it does not hear most live peers, the verdict is `degraded`. A liar gains nothing by that, since it could as well be silent.

**Cost.** The reply to `AskLedger` has a new field, in version 4 of the protocol.

**Test.** `TestVerdictNamesWhatIsWrong` in `internal/protocol/client/survey`, and `TestAStewardSaysHowManyLivePeersItDoesNotHear` in `internal/steward`.
