# transport-22: An honest offer counted as a forgery at a peer that was behind on a change of stewards

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** A peer answered an `Offer` of a proof from newer stewards than it knew with "invalid request". That costs the sender all its credit there, and its key.

**Cause.** Repair reported every failure to verify as invalid, although a write in the same state was already answered with "busy".

**Fix.** Repair answers "busy" too. No signature is checked for such a proof, so a forger gains nothing by it.

**Cost.** None.

**Test.** `TestAnOfferIsNoForgeryToAPeerThatIsBehindOnTheStewards` in `internal/protocol/peer/repair`.
