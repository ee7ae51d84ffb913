# stewards-3: One lying steward could give false addresses for a new council

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The steward that was voted out told the peers of the succession first, with false addresses. They lost the stewards, even after a restart.

**Cause.** The addresses were left out of what the old council signs, and a verifier keeps the first form of a succession for good.

**Fix.** The old council signs the addresses too, under a new label. Both verifiers still accept a succession whose signatures are all on the old digest, which honest stewards no longer sign.

**Cost.** A change of format. An older verifier refuses a genesis file with a new succession, as not signed. The addresses in a succession can no longer be edited by hand.

**Test.** `TestFalseAddressesInASuccessionDoNotLast` and five new vectors in `proof`, and `TestARetiringStewardCannotCutThePeersOffFromTheCouncil` in `internal/steward`.
