# archive-426: Under another user agent, `rclone --http-url` still deleted files in an outage

Status: fixed. Listed as what [archive-200](archive-200.md) had left.

**Found by.** The author of that fix.

**How it showed.** `rclone` took a failed HEAD for a deleted file, and exited with 0.

**Cause.** The gateway knew `rclone` only by its user agent.

**Fix.** A listing's type is `text/html ; charset=utf-8`. HTTP allows that space, and `rclone` 1.60 and 1.73 fail on it before they delete anything.

**Cost.** A script that compares the whole header must allow for the space.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
