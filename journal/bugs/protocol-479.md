# protocol-479: An exported proof becomes unanchored once its stewards have been replaced

Status: fixed, in that `verify` says `unchecked`, and `--refresh` settles it. It was listed as `K18`.

**Found by.** It was admitted before, and had no test.

**How it showed.** `verify` calls a sound proof unanchored, until it is exported again. That goes against P46. A proof that missed its stamp is unanchored too, and so is an unstamped one from level 4 for a reader with a fast clock.

**Cause.** The bridge that a proof then needs is made only at the change of stewards. See [the decision](../bridges.md).

**Fix.** See [the decision](../bridges.md#when-no-bridge-can-be-checked). Offline, nothing can anchor a file that has been exported. Retired stewards can sign a false epoch that has the form of a true one, and the file has nothing else to show which it is. So the genesis file would have to tell them apart unaided, which takes some bytes for every epoch that there ever was.
Stewards' keys that are erased as time passes could cure later files. That takes a new kind of signature and proof, and was not tried.
An independent review found that this holds for the genesis alone. The two cases without a stamp are not covered by this argument.

| cure | outcome |
|---|---|
| Believe retired stewards without a bridge. | It was built and taken out. The marked test passed, and so did the forgery of `TestRetiredStewardsCannotForgeAnchoredHistory`. |
| Make the bridges from the epoch log, when the file is checked. | A prototype anchored an exported proof again, with no change of format, since nobody signs a bridge. But `verify` would need a steward's epoch log as a second input. That is a new feature, and P45 says that it needs only the genesis file. |

**Cost.** None.

**Test.** `TestAnExportedProofIsUncheckedOnceItsStewardsAreReplacedUntilItHasItsBridges` in `proof`, and `TestProofsStayAnchoredAfterEveryStewardIsReplacedAndTheRetiredCannotForge` in `cmd/lanternpost`.
