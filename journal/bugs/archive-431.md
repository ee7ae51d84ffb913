# archive-431: Each stalled reader of a list of folders holds a whole list in memory

Status: open. Listed as `gateway/4`.

**Found by.** An independent test of the gateway.

**How it showed.** Sixty stalled readers of a list of 600 folders took 197 MiB, where 76 are promised.

**Cause.** Each handler keeps its list, with every folder's note, until the last byte is written.

**Fix.** None yet. The reply could be rendered first, and sent through the shared bodies that `?log` has.

**Cost.** None so far.

**Test.** `TestStalledReadersOfAListOfFoldersHoldAChunkEachAtMost` in `e2e/outside`, with `-long`, which is expected to fail.
