# outside-523: The check from outside forbade a mark that P48 demands

Status: fixed.

**Found by.** The peers' logs, in the study of [outside-521](outside-521.md).

**How it showed.** Half of the peers sleep just after some writes, and the others stamp those and close their term. Then the halves change places. `get` returns the right bytes, with exit 9, as unconfirmed and unanchored. The rules "anchored and unforked" and "proof verifies" allowed no such read. The test's own commands read only three blocks, and were not seen to meet it. A variant whose commands read 40 met it in 3 runs of 3.

**Cause.** Within reach is only a copy with no stamp, of a term that is closed. Retired members could have made just that, so P48 demands the mark. The members that woke also report it, until the stamps are back.

**Fix.** Such a read passes only if it was unforked, said that it was unconfirmed or had a gap, and a later read of that revision has a proof that the offline verifier calls anchored. A load within f ends by waiting for those proofs. A confirmed read must be anchored, as before.

**Cost.** None.

**Test.** `TestAnUnanchoredReadPassesOnlyIfItWasUnconfirmedAndItsStampTurnsUp` in `e2e/outside`.
