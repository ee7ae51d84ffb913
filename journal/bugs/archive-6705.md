# archive-6705: A stray file hid a disk that was not mounted

Status: fixed.

**Found by.** It is what [archive-3203](archive-3203.md) left.

**How it showed.** A bare mount point had a copy of the disk's README. `add` exited with 0, and a mirror deleted the disk's other files.

**Cause.** Whether a disk had gone was guessed from the files alone.

**Fix.** The home notes the mount points in and above the tree. Below one that has gone, no file counts as kept. A home that has never added the name still goes by the files alone.

**Cost.** One more open and two more stats for each folder.

**Test.** `TestWhatLiesBeneathADiskDoesNotPassForItsFiles` in `archive`.
