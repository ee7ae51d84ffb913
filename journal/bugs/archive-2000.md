# archive-2000: At the quota, S3 cannot abort an upload, or delete some of a key's versions and keep others

Status: fixed.

**Found by.** A test on the real programs.

**How it showed.** In a collection with no room for one more byte, `AbortMultipartUpload`, the delete of an older version and a new delete marker all got `QuotaExceeded`. The delete of a key's only version succeeded.

**Cause.** Each of those first saves a revision with content. A member excuses that only if it frees more of the same block, and what these free lies in chunks.

**Fix.** The gateway gives those revisions as orders that hide nothing, by `PutOptions.MakesRoom`. Members let any order of up to 48 KiB that neither erases nor cancels share the overdraft of tombstones, charged by its weight, so what an owner can gain by pretending has the same bound as before.
To reserve a part of the quota in the gateway would not have done, since other writers can spend it.

**Test.** `TestAVersionIsDeletedAndAnUploadAbortedAtTheQuota` in `cmd/lanternpost-s3`.
