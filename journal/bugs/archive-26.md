# archive-26: Some answers about a folder with a gap did not have `gap` in their JSON

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** `restore --path` exited with 3 and no JSON, and `ls NAME` printed `[]`.

**Cause.** A missing path's error did not carry the manifest's gap, and the lists had no place for it.

**Fix.** Every failure of a command on a folder with a gap carries the gap. A list has its caveats in each item, and one that is empty and may lack something is refused, with `gap` in the JSON of the failure. A first fix gave it one item with no name, which a script would have taken for a folder or a file.

**Cost.** `ls --json` exits with 4 where it printed `[]` with a warning.

**Test.** `TestEveryAnswerAboutAFolderWithAGapSaysSoInItsJSON` and `TestAGapInTheListOfFoldersStaysUntilItsOwnerEndsIt` in `e2e/outside`.
