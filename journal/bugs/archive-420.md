# archive-420: `rclone` and `wget` joined two versions of a file

Status: fixed. Listed as `gateway/2` and `gateway/8`.

**Found by.** An independent test of the gateway.

**How it showed.** The owner saved a new version while a download was resumed, or while `rclone` 1.73 fetched a large file in ranges. The copy had parts of both, and the program exited with 0.

**Cause.** Both send a `Range` with no condition, and the gateway served each from the newest revision.

**Fix.** `wget` was redirected to the file in one revision, until [archive-435](archive-435.md) put a cookie in the place of that. `rclone` goes back to the first address, so the documented command has it fetch files whole. Either gets 412 for a range without a condition, unless the folder's whole history has no other bytes at that path.

**Cost.** `rclone` starts a broken download again, and uses one stream. `wget -c`, and ranged reads by `rclone`, fail on a file that has ever changed, and in a folder that was pruned or has over 64 revisions. Each such range reads the history.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
