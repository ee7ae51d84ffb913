# archive-3205: `add` took a half-restored tree with no draft for a deletion

Status: fixed.

**Found by.** It is what [archive-3204](archive-3204.md) left.

**How it showed.** A `restore` that was interrupted, or could not fetch some files, removed its small drafts and exited with an error. An `add` of that tree then saved it without the missing files, if each folder kept one.

**Cause.** Nothing in the tree told it from one in which those files were deleted.

**Fix.** `restore` syncs a marker into its target before its first change, or at its end if it has changed nothing and something is missing. `add` refuses a tree that has a marker in it or above it, whatever its flags. A file that is kept because it was edited is not missing, so the advice to add that tree still works.

| option | why not |
|---|---|
| A note in the home | Another home, or a Go program, may add the tree. |
| An extended attribute | exFAT has none, and `cp` drops them. |
| One fixed name | A `restore --path`, or one of another folder, would take it away. So the name has hashes of the folder and the path. |
| Mark every restore at its start | One with nothing to do would change its target's time, and fail on a read-only disk. |

**Cost.** Two more syncs of one folder for a restore that changes something.

**Tests.** `TestATreeThatCouldNotBeRestoredWholeDoesNotReplaceItsFolder`, `TestOnlyARestoreOfWhatWasMissingLetsItsTargetBeAdded` and `TestATargetIsMarkedBeforeItsFirstChangeAndOnlyThen` in `archive`.
