# archive-136: The reading room could not open a folder called `.` or `..`

Status: fixed. It is what [archive-122](archive-122.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The room listed such a folder, and gave an error when it was opened.

**Cause.** A browser tidies those names out of an address, even when the dots are escaped.

**Fix.** The room escapes the slash before such a name. Gateways have always read that as a slash.

**Cost.** None.

**Test.** "a folder called . or .. opens like any other" in `web/test/room.test.ts`.
