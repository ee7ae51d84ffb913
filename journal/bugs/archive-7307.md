# archive-7307: after an accepted gap, what S3 deleted was never erased

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After a write-off and `accept-gaps`, an older object that S3 deleted or overwrote stayed in the quota, and `gc` and `erase` exited with 4.

**Cause.** A gateway prunes through the revision that it has read, so its order ends inside the gap. A sweep refused every such order, since it might have been cancelled there.

**Fix.** A sweep passes over an accepted gap if orders given since cover all that the block has from before it, and for the parts of uploads.

**Cost.** A lost revision of such a block that came back later might lack its chunks. To accept a gap gives those up.

**Tests.** `TestAnOrderGivenAfterAnAcceptedGapIsCarriedOut`.
