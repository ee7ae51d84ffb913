# archive-6206: A later export left a kept proof unchecked

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After a change of stewards, a proof that only the export had no longer verified as anchored.

**Cause.** The folder's genesis was replaced, and only the proofs that the network still listed got their bridges.

**Fix.** `export` and `move` fetch the bridges of all kept proofs, also of those that have left the index. The earlier genesis stays as `genesis-N.json`, for when no steward answers.

**Cost.** Two requests to the stewards for each such proof, once.

**Test.** `TestAProofThatOnlyTheExportHasGetsItsBridges` in `internal/app/export`.
