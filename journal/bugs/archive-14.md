# archive-14: The reading room said "The files match" of a folder in which a link had been replaced by any file

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A script took the place of a link, and the page said that the folder had exactly the receipt's files. `lanternpost verify` rejected it.

**Cause.** A browser may follow a link, so the page passed over every file at or below a link's path, in silence.

**Fix.** Such files are reported as not checked, and the folder is then not said to match. A match also says how many links a browser could not see.

**Cost.** An honest folder gets a caution in a browser that follows links.

**Test.** "a folder in which a link has been replaced does not match its receipt" in `web/test/room.test.ts`.
