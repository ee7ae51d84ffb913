# archive-26: Some answers about a folder with a gap did not have `gap` in their JSON

Status: fixed.

**How it showed.** `restore --path` exited with 3 and no JSON, and `ls NAME` printed `[]`.

**Cause.** A missing path's error did not carry the manifest's gap, and the lists had no place for it.

**Fix.** Every failure of a command on a folder with a gap carries the gap. A list has its caveats in each item, and one that is empty and in doubt has a single item that holds nothing else.

**Cost.** A script that reads such an empty list meets an item with no name.

**Test.** `TestEveryAnswerAboutAFolderWithAGapSaysSoInItsJSON` in `e2e/outside`.
