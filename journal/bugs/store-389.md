# store-389: A record that was mended wrongly kept the store from opening, or was believed

Status: fixed.

**Found by.** An independent test of damaged disks. Listed as `disks/4`.

**How it showed.** Sixteen bytes of a proof were overwritten so that their checksum passed for that of one damaged byte. Every start then exited with 1. In a test, such a record that still decoded entered the index as a revision that nobody wrote.

**Cause.** A replay trusted whatever the log had mended, and took a failure to decode for a newer format.

**Fix.** A mended record counts as lost unless it decodes. A proposal must also bear its writer's signature, a proof must name a charter that the log has, and a charter or anchor must match its hash. Notes, layouts, stamps and removals have nothing to be checked against, and are still taken on their checksums. [store-581](store-581.md) has since given notes a hash.

**Cost.** The store takes a new id, as after any loss that it cannot name.

**Test.** `TestAWronglyMendedRecordIsNeitherFatalNorBelieved` in `internal/storage/store`.
