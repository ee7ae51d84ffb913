# archive-58: `move` replaced another network's genesis file

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With `--proofs .` beside the new `genesis.json`, or with the folder of an earlier move, it overwrote that file and exited with 0. A home then belonged to the old network, and earlier proofs had no genesis to verify against.

**Cause.** It wrote `genesis.json` without looking at what was there.

**Fix.** It keeps the genesis by the rule of a home: another network's is refused before anything is moved, and one that knows of more stewards stays.

**Cost.** None.

**Test.** `TestMoveReplacesNoOtherNetworksGenesis` in `e2e/outside`.
