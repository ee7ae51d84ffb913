# protocol-479: An exported proof becomes unanchored once its stewards have been replaced

Status: open. Listed as `K18`.

**Found by.** It was admitted before, and had no test.

**How it showed.** `verify` calls a sound proof unanchored, until it is exported again. That goes against P46. A proof that missed its stamp is unanchored too, and so is an unstamped one from level 4 for a reader with a fast clock.

**Cause.** The bridge that a proof then needs is made only at the change of stewards. See [the decision](../bridges.md).

**Fix.** None exists for files that have been exported. Retired stewards can sign a false epoch that has the form of a true one, and the file has nothing else to show which it is. So the genesis file would have to tell them apart unaided, which takes some bytes for every epoch that there ever was.
Stewards' keys that are erased as time passes could cure later files. That takes a new kind of signature and proof, and was not tried.
An independent review found that this holds for the genesis alone. `verify` could also take the epoch log as a second file, which would be a feature. The two cases without a stamp are not covered by this argument.

**Cost.** None.

**Test.** `TestAnExportedProofStaysAnchoredWhenItsStewardsAreReplaced` in `proof`.
