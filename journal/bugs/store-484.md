# store-484: Anyone's listings can push a large collection's names out of a member's 128 MiB, and one that was too large is refused until a restart

Status: open. Listed as `K25`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The next listing reads a record for each block again. That goes against P86. The test does not show the refusal.

**Cause.** Names are kept only in memory. See [the decision](../catalogue.md).

**Fix.** None has been tried. They could be kept on disk.

**Cost.** None.

**Test.** `TestListingOneCollectionDoesNotPushOutTheNamesOfAnother` in `internal/storage/store`.
