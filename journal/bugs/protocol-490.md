# protocol-490: With a genesis file from before a change of stewards, `verify` passes a proof whose bridge was altered

Status: open.

**Found by.** It is what [protocol-368](protocol-368.md) had left.

**How it showed.** The altered file is not called invalid. That breaks P45, though all that the proof says of its revision is true.

**Cause.** Nobody signs a bridge, and that genesis does not know the history to which it should lead.

**Fix.** None exists in this format. A bridge is made of hashes of other epochs, which that genesis cannot know, so an altered one looks just like a sound one. To refuse both would refuse sound proofs, against P46.
A file that also carried the changes of stewards could be checked. `df229703` could not read it, and it was not tried.
An independent review found that this holds for exit code 7. `verify` could say that the genesis is too old to check the bridge, and would then say so of sound proofs too.

**Cost.** None.

**Test.** `TestAnAlteredBridgeIsNoticedWithAGenesisFromBeforeTheChange` in `proof`.
