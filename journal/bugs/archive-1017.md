# archive-1017: `add` went on if the top of a tree had lost its entries and the record of mounts could not be read

Status: fixed.

**Found by.** An independent test of the clients, from reading the code.

**How it showed.** In a test, the top was unmounted and held a stray file, and reads of the record were refused. `add` saved that file alone.

**Cause.** An unreadable [record](../mounts.md) stopped `add` only if a subfolder had lost all its entries.

**Fix.** The top counts too.

**Cost.** While the record cannot be read, an `add` in which every name at the top is new exits with 4, even if the tree never had a mount. With one cohort stalled, that hit 2 trees of 39. `--replace` gets past it.

**Test.** The record of mounts has since given way to [a simpler rule](../mounts.md). `TestAFolderThatHasLostFilesAndKeepsNoneIsRefused` in `archive` tests that.
