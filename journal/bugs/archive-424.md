# archive-424: A mirror lacked empty folders

Status: fixed.

**Found by.** An independent test of the clients.

**How it showed.** `rclone` exited with 0, and the mirror failed its receipt.

**Cause.** By default `rclone` makes no empty folders. No server can change that.

**Fix.** The documented command has `--create-empty-src-dirs`.

**Cost.** None.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
