# archive-6309: a put that its grant forbade spent the quota for good

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** It got 403, and its chunks stayed where no name led to them.

**Cause.** Any grant may store chunks, and the refusal of the reserving tombstone was dropped.

**Fix.** The gateway asks whether it may write the name before it stores any chunk, and stops if the tombstone is refused.

**Cost.** Under a grant, one more round trip for a body of over 16 KiB.

**Tests.** `TestAPutThatAGrantForbidsStoresNothing`.
