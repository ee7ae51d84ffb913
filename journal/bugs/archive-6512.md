# archive-6512: A second import into a standby uploaded chunks again, and spent the quota

Status: fixed.

**Found by.** A test of the fix of [archive-6905](archive-6905.md), on real processes.

**How it showed.** A standby over half its quota imported a prune, and then its cancel. After a `gc`, each import uploaded the chunks again and exited with 4.

**Cause.** The estimate of the room that an import needs counts what earlier runs have brought, so such a standby always seemed tight, and had its chunks ordered deleted. An import uploads a chunk whose newest revision is a tombstone, even one that cancels.

**Fix.** For a block that an earlier run has brought, orders are passed on to chunks only after a write has been refused for the quota. To wait for that refusal with every block was tried: the first import of a tight collection then failed now and then.

**Cost.** A standby can still upload such chunks twice if it really is at its quota, or if it got the block and its order in one run while it was over half full.

**Test.** `TestAStandbyOverHalfItsQuotaUploadsNothingAgainAfterACancel` in `cmd/lanternpost-s3`.
