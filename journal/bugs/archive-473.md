# archive-473: `add` saves a partly unmounted tree as if its files had been deleted

Status: open. Listed as `K5`.

**Found by.** It was admitted before, and had no test.

**How it showed.** An empty mount point inside a tree replaces the files that were below it, with exit code 0. That goes against P43. The files stay in the older revisions.

**Cause.** `add` refuses only a tree that has no bytes at all.

**Fix.** None has been tried. `add` could ask for `--replace` when a folder that had files is now empty.

**Cost.** None.

**Test.** `TestATreeThatIsPartlyUnmountedDoesNotReplaceItsFolder` in `archive`.
