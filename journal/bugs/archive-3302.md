# archive-3302: `add` let any tree replace a folder whose manifest could not be read

Status: fixed.

**Found by.** Reading the code.

**How it showed.** With the manifest's bytes lost and a disk away, `add` exited with 0, and the new revision lacked that disk's files.

**Cause.** There was nothing to compare the tree with, and only an empty tree or a lone file was refused.

**Fix.** `add` goes on only if it [finds the manifest by its hash](../mounts.md#a-manifest-that-cannot-be-read), and otherwise exits with 4.

**Cost.** The home keeps one manifest for each name. In another home the tree is read once more.

**Test.** `TestAManifestThatCannotBeReadLetsNoTreeThroughUnchecked` in `archive`.
