# archive-6500: An `--ignore` with an invisible character, or with two lines, published the file

Status: fixed.

**Found by.** A test on real processes, with a list that was saved with a byte order mark.

**How it showed.** `add` exited with 0 and no warning, and the file that the pattern named was public.

**Cause.** A pattern that matched nothing was refused only for white space at its ends.

**Fix.** It is refused for any control, format or ignorable character, and any space but the plain one, unless that is in brackets. The message shows the character as an escape.

The first fix missed a no-break space in Windows-1252, and a blank in Braille. A test of it found those.

**Cost.** An `--ignore` with a joined emoji that matches nothing is refused too.

**Test.** `TestAStraySpaceDoesNotLetAnIgnoredFileThrough` in `archive`.
