# archive-1003: The reading room kept its verdict when a receipt was replaced and chosen again

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A byte of a checked receipt was altered, and the file chosen again. The page still said "The receipt is valid."

**Cause.** Chromium sends `cancel`, and no `change`, when the same path is chosen.

**Fix.** The page checks the receipt on both.

**Cost.** To close the dialog without a choice checks the receipt again, and clears the comparison with a folder.

**Test.** "a receipt that has been replaced is checked when its path is chosen again" in `web/test/room.test.ts`.
