# stewards-964: A node whose disk was unmounted saved a change of council to the bare mount point

Status: fixed. `df229703` has it too.

**Found by.** An independent test of the operator's tools, on the real programs.

**How it showed.** The council changed while a running steward's disk was unmounted. The bare mount point got `genesis.json` and `witnessed`. Once the disk was back, its `genesis.json` lacked the change until a restart.

**Cause.** `Successions.Save` and `Witness.Save`, which peers use too, did not check that the disk was mounted. Each then remembered that it had saved.

**Fix.** Both fail while the disk is away, so their next call after its return writes the file.

**Cost.** A peer whose home is unmounted confirms no new lodged epoch, and a steward warns in each heartbeat while it has something to save.

**Test.** `TestAChangeOfCouncilAndItsEpochsWaitForAnUnmountedDisk` in `internal/steward`.
