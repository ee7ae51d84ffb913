# archive-427: `rclone` makes no exact copy

Status: a limit of [the threat model](../../docs/design.md#threat-model). `restore --sync` is the mirror, and no page calls `rclone` one.

**Found by.** Independent tests of the clients and of the gateway.

**How it showed.** In three ways, of which the first two also show against other servers.

- A file was saved twice in one second, with the same size. `rclone` kept the first version, and exited with 0.
- Once a file has become a folder, or the reverse, [every run fails](archive-430.md).
- A copy of `:webdav:NAME/PATH` [switches to a folder](archive-763.md) that is added later with the same path.

**Cause.** `rclone` checks no proof, and says neither which folder nor which revision it has followed. Over WebDAV it takes times that are under a second apart for equal, and compares no hash but SHA-1 and MD5. A folder keeps SHA-256.

**Fix.** None. Fractions in a listing would not help. To give SHA-1, a gateway would have to read every file for a listing, or the format would have to keep it, and that would end only the first case. To shift a time by the file's hash would give copies wrong times.
We tried `--ignore-times` in the documented command. Each run then moves every file to the backup folder before it fetches it, so an outage takes unchanged files out of the copy, and `TestNoOutageMakesRcloneDeleteAFileFromAMirror` fails. That is worse than the bug.

**Cost.** None.

**Test.** `TestAMirrorFollowsAChangeWithinOneSecond`, `TestAMirrorFollowsAFileThatBecomesAFolder` and `TestAMirrorWhoseURLIsTheCollectionKeepsToItsFolder` in `e2e/outside`, with `-long`. They are marked as this limit.
