# protocol-490: With a genesis file from before a change of stewards, `verify` passes a proof whose bridge was altered

Status: fixed.

**Found by.** It is what [protocol-368](protocol-368.md) had left.

**How it showed.** The altered file is not called invalid. That breaks P45, though all that the proof says of its revision is true.

**Cause.** Nobody signs a bridge, and that genesis does not know the history to which it should lead.

**Fix.** The usual case is fixed, as [protocol-962](protocol-962.md): a stamped proof has two bridges, and those of one council must meet.
What is left is a proof with only one bridge from the last council that the genesis knows, or with two that were altered to match. The hashes on a bridge's right are of later epochs, which neither the file nor that genesis can know, so an altered one looks just like a sound one.

| cure | outcome |
|---|---|
| Refuse every bridge that the genesis is too old to check. | It was built and taken out. The marked test passed, but on the real programs a sound proof exited with 7, against P46. |
| Warn of such a bridge. | It would warn of sound proofs too, and the altered file would still pass. |
| Check the hashes on a bridge's left against its epoch's own `history`. | It was not built. It would catch some flipped bits, and none on the right. |
| **Call it `unchecked`, and exit with 9.** | [Chosen](../bridges.md#when-no-bridge-can-be-checked). A sound proof gets that too, until the genesis is newer or `--refresh` is given. |
| Carry the changes of stewards in the file. | That is a new format, which `df229703` could not read. |

**Cost.** A script that verifies with an old genesis file stops at its first bridged proof.

**Test.** `TestABridgeThatTheGenesisIsTooOldToCheckNeverPasses` in `proof`.
