# outside-454: The reading room called files missing if an absolute link led to their folder

Status: fixed.

**Found by.** An independent test of the fix of outside-378, in Chromium.

**How it showed.** A tree that nobody had touched did not match its receipt.

**Cause.** Chromium may hide a folder to which a link leads, and the page knew only where relative links lead.

**Fix.** A target that is absolute, or leaves the tree, may lead to any folder whose path is its ending. Hidden files there "could not be compared".

**Cost.** The page says the same if such a folder really is missing.

**Test.** "files to which an absolute link leads are not called missing", in `web/test/room.test.ts`.
