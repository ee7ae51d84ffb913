# protocol-490: With a genesis file from before a change of stewards, `verify` passes a proof whose bridge was altered

Status: open.

**Found by.** It is what [protocol-368](protocol-368.md) had left.

**How it showed.** The altered file is not called invalid. That breaks P45, though all that the proof says of its revision is true.

**Cause.** Nobody signs a bridge, and that genesis does not know the history to which it should lead.

**Fix.** None is known. To refuse every bridge that cannot be checked would refuse sound proofs too.

**Cost.** None.

**Test.** `TestAnAlteredBridgeIsNoticedWithAGenesisFromBeforeTheChange` in `proof`.
