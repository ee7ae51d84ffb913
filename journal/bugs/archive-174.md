# archive-174: The reading room said that a prepared folder had exactly a receipt's files

Status: fixed.

**Found by.** The trial of the clients and connectors, with the real gateway and Chromium.

**How it showed.** A file named `bin\setup` passed for `bin/setup`, or went unnoticed beside it. So did an added folder to which an added link led. The page said that the folder had exactly the receipt's files, and `lanternpost verify` exited with 7. That broke P42.

**Cause.** Chromium gives each backslash in a path as a slash, and of two files with one path the page kept the last. Chromium also hides a folder that a link leads to, and the page claimed more than it could see.

**Fix.** A file is known by its own name, which keeps its backslashes. Two files with one path are a difference. The page cannot learn of an added link or of what that hides, nor tell a backslash in a folder's name from a slash, since the browser hands it the same list either way. So a match now says what the browser has shown, names those blind spots, and points to `lanternpost verify`.

**Cost.** Only the command can show that nothing has been added.

**Test.** "a name with a backslash does not stand in for a file, and a match says what it cannot see" in `web/test/room.test.ts`. The test of [archive-14](archive-14.md) looked for the old sentence, and now looks for the headline of any match.
