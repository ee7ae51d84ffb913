# archive-427: A mirror misses a change that keeps the size, within one second

Status: open.

**Found by.** An independent test of the clients.

**How it showed.** A file was saved twice in one second, with the same size. `rclone` kept the first version, and exited with 0.

**Cause.** Over WebDAV `rclone` takes times that are under a second apart for equal, and compares no hash but SHA-1 and MD5. A folder keeps SHA-256.

**Fix.** None yet. Fractions in a listing would not help. To give SHA-1, a gateway would have to read every file for a listing, or the format would have to keep it. To shift a time by the file's hash would give copies wrong times.
We tried `--ignore-times` in the documented command. Each run then moves every file to the backup folder before it fetches it, so an outage takes unchanged files out of the mirror, and `TestNoOutageMakesRcloneDeleteAFileFromAMirror` fails. That is worse than the bug.

**Cost.** None so far.

**Test.** `TestAMirrorFollowsAChangeWithinOneSecond` in `e2e/outside`, with `-long`, which is expected to fail.
