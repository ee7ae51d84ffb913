# store-7004: A nearly full peer never freed erased bytes

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Another program left 2 MB of a peer's disk free. Half of its blocks were erased, and their 26 MB stayed in its files, though there was room to rewrite any one of them.

**Cause.** A compaction took a file only if its live part fitted into half of the free room.

**Fix.** It takes its first file whenever that and the index fit into the free room and the spare. That replaces the exception for `--max-disk`.

**Cost.** Such a compaction may use nearly all of the free room for a moment.

**Test.** `TestAStoreFreesErasedBytesIfOneFileCanBeRewritten` in `internal/storage/store`.
