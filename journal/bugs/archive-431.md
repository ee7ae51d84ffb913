# archive-431: Each stalled reader of a list of folders holds a whole list in memory

Status: fixed. Listed as `gateway/4`.

**Found by.** An independent test of the gateway.

**How it showed.** Sixty stalled readers of a list of 600 folders took 197 MiB, where 76 are promised.

**Cause.** Each handler keeps its list, with every folder's note, until the last byte is written.

**Fix.** A list of folders, as JSON, HTML or WebDAV, is written out before any of it is sent. One of over a chunk goes through the shared, bounded bodies that `?log` had.

**Cost.** A list of over 1 MiB can get 503 while other long lists fill their room.

**Test.** `TestStalledReadersOfAListOfFoldersHoldAChunkEachAtMost` in `e2e/outside`, with `-long`.
