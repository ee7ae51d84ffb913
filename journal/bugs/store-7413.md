# store-7413: A disk with no room to rewrite any file never frees erased bytes

Status: open.

**Found by.** Reading the code.

**How it showed.** In a test. Half of a store's blocks were erased, and another program left 200 KB of its disk free. All of its 29 MB stayed.

**Cause.** A compaction copies all that is live in a file before it deletes the file. Orders that are all cancelled or void free nothing either, and can use up what orders may have. No test shows that.

**Fix.** This is what [the way out of a full store](../way-out.md) leaves, and nothing more has been tried.

**Test.** `TestAStoreFreesErasedBytesThoughNoFileCanBeRewrittenWhole` in `internal/storage/store`.
