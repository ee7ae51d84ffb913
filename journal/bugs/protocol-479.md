# protocol-479: An exported proof becomes unanchored once its stewards have been replaced

Status: open. Listed as `K18`.

**Found by.** It was admitted before, and had no test.

**How it showed.** `verify` calls a sound proof unanchored, until it is exported again. That goes against P46. A proof that missed its stamp is unanchored too, and so is an unstamped one from level 4 for a reader with a fast clock.

**Cause.** The bridge that a proof then needs is made only at the change of stewards. See [the decision](../bridges.md).

**Fix.** None is known. The genesis file would have to carry every epoch.

**Cost.** None.

**Test.** `TestAnExportedProofStaysAnchoredWhenItsStewardsAreReplaced` in `proof`.
