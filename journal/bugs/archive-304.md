# archive-304: `add` published what it should have left out or refused

Status: fixed.

**Found by.** An independent test of folders, on the real programs. Listed as `folders/5` and `folders/6`.

**How it showed.** `--exclude 'privé*'` published a matching file whose name had one stray byte. A tree with a renamed key was refused only after its other files were public.

**Cause.** One stray byte made the whole name Latin-1. The first look at a tree opened only the files that were named `identity.key`.

**Fix.** A pattern is also matched with only the stray bytes converted, and byte by byte as git does. The first look opens every file, and makes every check that the upload makes before it reads one: for secrets, for the right to read, and for writers that cannot be watched.

**Cost.** Every file is opened once more. `??` now also leaves out a letter of two bytes, as in git.

**Test.** `TestAPatternHoldsForEverySpellingOfAName` and `TestNoHomesSecretIsAddedUnderAnyName` in `archive`.
