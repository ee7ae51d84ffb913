# archive-38: `--exclude build/` left out folders at every depth, though the help says that it is matched from the top

Status: fixed.

**How it showed.** `houses/build/plans` was not saved, with no word.

**Cause.** The final slash was taken off before the pattern was looked at for slashes.

**Fix.** A pattern with a slash anywhere is matched against the path from the top.

**Cost.** Whoever relied on the old behaviour must leave the slash out, or deeper folders of that name are now published.

**Test.** `TestAPatternThatEndsInASlashIsMatchedFromTheTop` in `archive`.
