# archive-38: `--exclude build/` left out folders at every depth, though the help says that it is matched from the top

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** `houses/build/plans` was not saved, with no word.

**Cause.** The final slash was taken off before the pattern was looked at for slashes.

**Fix.** A pattern with a slash anywhere is matched against the path from the top. By itself that would publish, for good and with no word, the deeper folders that the same command used to leave out. So if `build/` meets a deeper `build`, `add` writes nothing, exits with 2, and asks for `build` or `/build`.

**Cost.** A script with such a pattern and such a tree stops until it says which it means.

**Since.** Patterns are now [those of git and rsync](../exclude.md), and the help says so: `build/` is every folder of that name, and `/build` the top one.

**Test.** `TestPatternsAreThoseOfGitAndRsync` in `archive`.
