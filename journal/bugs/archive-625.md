# archive-625: `add` saved an unmounted disk as a deletion unless its mount point was bare and untouched

Status: fixed.

**Found by.** An independent test of the fix of [archive-473](archive-473.md), with real mounts.

**How it showed.** `add` exited with 0 if the mount point held a marker or an empty folder, or had been made or touched by `chmod` since two seconds before the last revision. The files stayed in the older revisions.

**Cause.** `add` guessed from what was left on the disk, which can be just what a deletion leaves.

**Fix.** Each `add` [records the tree's mount points](../mounts.md), and the next compares the whole last index with the disk. A disk that is unmounted during an `add` fails it too.

**Cost.** Each `add` over a folder reads its last index, and three small blocks if anything is missing. A tree with a mount point takes one more block for each version. A copy of such a tree on another disk needs `--replace` once if it lacks a file from below the mount point.

**Test.** Those in `archive/unmounted_test.go`.
