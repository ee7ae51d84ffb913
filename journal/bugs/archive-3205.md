# archive-3205: `add` takes a half-restored tree with no draft for a deletion

Status: open.

**Found by.** It is what [archive-3204](archive-3204.md) leaves.

**How it showed.** A `restore` that is interrupted, or cannot fetch some files, removes its small drafts and exits with an error. An `add` of that tree then saves it without the missing files, if each folder keeps one. They stay in the older revisions.

**Cause.** Nothing in the tree tells it from one in which those files were deleted.

**Fix.** None was tried. `restore` could keep a marker in its target until it succeeds, but a restore that keeps an edited file fails too, and its advice is to add the tree.

**Test.** `TestATreeThatCouldNotBeRestoredWholeDoesNotReplaceItsFolder` in `archive`.
