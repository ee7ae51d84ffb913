# archive-436: Adding `photos` empties the mirror of `photos/2020/june`

Status: open.

**Found by.** An independent test of the fixes to mirrors and seeds.

**How it showed.** The mirror of a subfolder of the folder `photos/2020` followed the same path in the new folder, and `rclone` exited with 0.

**Cause.** [archive-421](archive-421.md) tries only the whole `Referer` as a folder's name.

**Fix.** None yet. To try its prefixes, longest first, would instead empty a mirror of that path in `photos` when `photos/2020` is added.

**Cost.** None so far.

**Test.** `TestAMirrorOfASubfolderKeepsToItsFolder` in `e2e/outside`, with `-long`, which is expected to fail.
