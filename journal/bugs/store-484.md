# store-484: Anyone's listings can push a large collection's names out of a member's 128 MiB, and one that was too large is refused until a restart

Status: fixed. Listed as `K25`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The next listing reads a record for each block again. That goes against P86. The test does not show the refusal.

**Cause.** Names are kept only in memory. See [the decision](../catalogue.md).

**Fix.** The index has a key for every name, so no list is kept in memory, nothing is pushed out, and no collection is too large. See [names on disk](../catalogue.md#names-on-disk).
`7748687b` kept the lists, and put into the index only the names that did not fit.

**Cost.** About 40 bytes and the name on disk for each block. A store of an earlier release reads a collection's names from its log once, at the first listing. If it cannot save its index, it stops that at 64 MiB, since a stranger must not fill its memory.

**Test.** `TestNamesOutlastARestartAndGoWithTheirBlocks` and `TestListingsDoNotFillTheMemoryWhileTheIndexCannotBeSaved` in `internal/storage/store`.
