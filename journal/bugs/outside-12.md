# outside-12: A steward that met read errors twice deleted the ledger that it had set aside

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** In the check from outside, a steward whose disk was unreadable for 8 s took its data for damaged, and began by deleting `consensus/damaged`.

**Cause.** A read error cannot be told from a bad sector, so the data is set aside, in case no other steward has better. But only the last such folder was kept. A second error replaced a whole ledger with the empty one that had followed it.

**Fix.** Nothing that was set aside is deleted. Later folders are called `damaged.2`, and so on. A read error had a second way to delete the ledger: a folder of checkpoints that could not be listed passed for an empty one, and blocks that lead on from no checkpoint are removed. The steward now exits with that error.

**Cost.** They take room until the operator removes them.

**Test.** `TestDataThatWasSetAsideIsNeverDeleted` and `TestCheckpointsThatCannotBeListedCostNoBlocks` in `internal/steward/comet`.
