# archive-2001: A repeated import listed S3 versions that the old network had deleted

Status: fixed.

**Found by.** A test on the real programs.

**How it showed.** Random calls on versions ran beside `gc`, with an export and an import every few seconds. One key of 24 had three deleted versions again in the new network.

**Cause.** The revisions that deleted them were erased before the next export, so the new network never got them.

**Fix.** An import hides an object's copies below what the old network has kept. The order is void, so nothing is erased and `cancel` undoes it. To do so for every block was rejected, since an owner may prune the old network only to make room ([archive-221](archive-221.md)).

**Cost.** It takes the earlier import's journal to know those copies.

**Test.** `TestARepeatedImportShowsNoVersionThatWasErasedMeanwhile` in `cmd/lanternpost-s3`.
