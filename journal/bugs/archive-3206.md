# archive-3206: An `--ignore` with a stray line break publishes what it names

Status: fixed.

**Found by.** Giving `add` the lines of a list of patterns as Windows and editors save it.

**How it showed.** `--ignore '*.key'` with a carriage return or a space after it matched nothing, so `add` stored those files and exited with 0.

**Cause.** Such a pattern need not match, and that character was taken as a part of the name.

**Fix.** A pattern that matches nothing is refused if it begins or ends with white space. To drop that would be a guess, since macOS has files whose names end in a carriage return.

**Test.** `TestAStraySpaceDoesNotLetAnIgnoredFileThrough` in `archive`.
