# stewards-821: Stewards whose disk had been unmounted said that they had no ledger

Status: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** The disks of four running stewards were unmounted for 15 s. Writes stopped until the stewards were restarted, and `status` advised restoring a backup, which broke P68. With fewer, each rebuilt the ledger in the bare mount point, and could save no more epochs.

**Cause.** Consensus halted and started again with new data in the mount point, and never looked at the folder again. The file of epochs kept its dead descriptor.

**Fix.** As in [store-820](store-820.md), a steward remembers the mount points of its files. While one has no disk, consensus stops and signs no vote, and neither the marks nor the epochs are written anew. It then goes on from the data on the disk, as after a restart ([stewards-910](stewards-910.md)). The file of epochs is rewritten if the open one is no longer at its path.

**Cost.** A few calls of `stat` for each vote and epoch, and each second. A steward whose disk is unmounted for good needs another disk there, or a restart. `status` describes it as one whose disk takes no writes. Its other small files can still be written into the mount point.

**Test.** `TestAStewardWaitsForItsUnmountedDisk` in `internal/steward`.
