# archive-6905: A collection at two thirds of its quota could not be moved into the same quota

Status: fixed.

**Found by.** An independent test on real processes.

**How it showed.** A deleted folder still waited. Every run of `move` exited with 4, with the quota spent on halves of that and of the live folder.

**Cause.** All blocks were uploaded at once, and no import passed an order on to its chunks, so they counted in full.

**Fix.** An import that does not fit as a whole [takes the blocks with orders first](../export.md#fitting-the-quota), and orders their chunks deleted, as `delete` does. It waits for the stewards' next count before the other blocks, and after a refusal, and goes on if that leaves room. Without the first wait, up to 6.5 MB too much went on counting in a quota of 30 MB.

**Cost.** Such an import takes those blocks one at a time. The chunks under a void order still count, until the owner gives that order.

**Test.** `TestAnImportFitsAQuotaInWhichOnlyWhatIsKeptHasRoom` in `cmd/lanternpost-s3`.
