# reads-8: A floors file that had been cut short was taken as whole

Status: fixed.

**Found by.** The review from outside of `b1b6fac` listed it, among what the documents had already admitted. Who first found it was not recorded.

**How it showed.** A file that lost its last records while no process had it open was opened without complaint. Those floors fell, so the client could go back to an older revision.

**Cause.** The file did not say how long it had been, so a cut looked just like a write that a crash had torn.

**Fix.** After each sync the header is given the number of records in the tail, and a file with fewer is refused as damaged. The header is never ahead of the disk, so a torn write is still cut off. After a power cut it may be one batch behind. A file that is deleted, or put back whole from a backup, still cannot be noticed.

**Cost.** Each sync may write one more page. A file that has been written to has format version 3, which the previous release refuses.

**Test.** `TestAFileThatIsCutWithinItsTailIsRefused` in `internal/storage/floors`.
