# archive-201: The reading room took no account of names that are not UTF-8

Status: fixed. It is what [archive-174](archive-174.md) had left.

**Found by.** An attack on that fix, with the real gateway and Chromium.

**How it showed.** An untouched folder with a name in Latin-1 was said not to match its receipt. A folder to which such a file had been added was said to match, with no word of that blind spot.

**Cause.** Chromium does not hand over such files.

**Fix.** A receipt's file of that kind counts as one that could not be compared, and a match names the blind spot.

**Cost.** None. An untouched folder is still said to differ if its own name has a backslash, or if two of its folders differ only by a backslash for a slash, since the browser shows those alike.

**Test.** "a file whose name is not UTF-8 is neither a match nor a difference" in `web/test/room.test.ts`.
