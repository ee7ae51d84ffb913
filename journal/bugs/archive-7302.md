# archive-7302: `cancel --by` left a version under another key's prune

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A writer deleted the oldest version, and the owner a later one. `cancel --by` the writer exited with 0, the version stayed away, and `gc` erased it.

**Cause.** The owner's delete also pruned all that was older than the oldest version left, and the cancel restated that. The tombstone for the last version even counted as a delete of all.

**Fix.** A cancel ends a prune that came with a delete of versions, if it covers one that is to come back. The versions that were asked for stay deleted. See [the decision](../giving-orders.md#what-a-cancel-leaves).

**Cost.** What else stays on that name is listed under the key that has cancelled. Until the cancel, the owner's prune covers the version, even once the writer is revoked.

**Tests.** `TestAVersionComesBackFromUnderThePruneOfALaterDelete`.
