# archive-242: A folder's URL could give a file of another folder

Status: fixed. The fix of [archive-240](archive-240.md) had widened it.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** With the folders `x／y` and `x/y`, or `c%2Fd` and `c/d`, a path that the first lacked was served from the second, as fresh. With the folders `.` and `．`, `rclone copy` left out the first.

**Cause.** The gateway went on to the names that a segment can stand for, even when a folder had that very name. And only slashes could be spelt out in a link.

**Fix.** Once a segment has led to a folder, it stands for no other. The names `.` and `..` can be spelt out too.

**Cost.** None.

**Test.** `mirrors.txtar` in `cmd/lanternpost`.
