# archive-6512: A second import into a standby uploaded chunks again, and spent the quota

Status: fixed.

**Found by.** A test of the fix of [archive-6905](archive-6905.md), on real processes.

**How it showed.** A standby over half its quota imported a prune, and then its cancel. After a `gc`, each import uploaded the chunks again and exited with 4.

**Cause.** The estimate of the room that an import needs counts what earlier runs have brought, so such a standby always seemed tight, and had its chunks ordered deleted. An import uploads a chunk whose newest revision is a tombstone, even one that cancels.

**Fix.** Orders are passed on to chunks only after a write has been refused for the quota.

**Cost.** A standby that really is at its quota can still upload such chunks twice. An import that passes its quota before the stewards' next count leaves the rest to `gc`.

**Test.** `TestAStandbyOverHalfItsQuotaUploadsNothingAgainAfterACancel` in `cmd/lanternpost-s3`.
