# archive-430: A mirror is stuck once a file has become a folder, or the reverse

Status: a part of the limit [archive-427](archive-427.md). Listed as `gateway/3`.

**Found by.** An independent test of the gateway.

**How it showed.** Every run of `rclone` exits with 1, and follows no deletion, until the old entry is removed by hand.

**Cause.** `rclone` deletes only after all its copies have succeeded, so the old entry stays in the way.

**Fix.** None yet. `--delete-before` cures this, and was taken out again: with it `rclone` 1.73 deletes all the files of a folder whose listing gets 503. `TestNoOutageMakesRcloneDeleteAFileFromAMirror` shows that under 1.73, and not under 1.60.

**Cost.** None so far.

**Test.** `TestAMirrorFollowsAFileThatBecomesAFolder` in `e2e/outside`, with `-long`, which is expected to fail.
