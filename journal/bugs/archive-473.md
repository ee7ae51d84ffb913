# archive-473: `add` saves a partly unmounted tree as if its files had been deleted

Status: fixed. Listed as `K5`.

**Found by.** It was admitted before, and had no test.

**How it showed.** An empty mount point inside a tree replaces the files that were below it, with exit code 0. That goes against P43. The files stay in the older revisions.

**Cause.** `add` refused only a tree that had no bytes at all.

**Fix.** `add` needs `--replace` if the last revision has entries in a folder that is now empty, and whose inode has not changed since before that revision. To delete the entries would have changed it.
To refuse every folder that has become empty would stop each nightly `add` after an inbox was cleared, and teach owners to give `--replace` always.
A mount point that was removed or made anew leaves the same tree as a deletion does, and is still saved. So is any tree whose last index cannot be read, since adding again is how a loss is mended.

**Cost.** Each folder is opened once more, and a part of the last index is read for each old, empty one. Another copy of the tree that never had those entries needs `--replace` too, and so does a folder that was emptied while the last `add` ran.

**Test.** The record of mounts has since given way to [a simpler rule](../mounts.md). `TestAFolderThatHasLostFilesAndKeepsNoneIsRefused` in `archive` tests that.
