# archive-172: A file that changed with no trace in its times was saved as a mixture

Status: fixed. It is what [archive-125](archive-125.md) had left.

**Found by.** Two trials, on the real programs: the one of the clients and connectors, and the one of archive-125's fix.

**How it showed.** A program kept stamping a counter into both ends of a file through a memory mapping. `add` exited with 0, and had saved a file whose two ends had never been together. So it did with a file on exFAT that was overwritten and given its old time again.

**Cause.** A file was read a second time only if the time of the last change to its inode had moved. A write to a mapped page that is dirty already does not move that, and exFAT has no such time.

**Fix.** Every file is read a second time, and `add` fails unless that gives the hash that was stored.

**Cost.** `add` reads and hashes everything twice, and a file that does not fit in memory comes from the disk twice. With its files in memory, it [takes about a fifth longer](../cost-of-the-fixes.md#the-last-fixes). A file whose writer pauses in the middle of a change for both readings is saved as it then stands on the disk.

**Test.** `TestAFileThatChangesThroughAMemoryMappingIsNotSavedAsAMixture` in `archive`.
