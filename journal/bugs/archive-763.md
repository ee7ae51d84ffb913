# archive-763: A mirror of `:webdav:NAME/PATH` can switch to another folder

Status: a part of the limit [archive-427](archive-427.md).

**Found by.** It was admitted with [archive-436](archive-436.md).

**How it showed.** The mirror's URL was the collection, and it copied `films/2020/june` from the folder `films/2020`. Once `films` was added with that path, `rclone` replaced the mirror's files and exited with 0.

**Cause.** Its requests are those of a mirror of the whole collection, in which that path can show only one folder.

**Fix.** None was tried. To refuse it would fail every mirror of such a collection. The documented command ends the URL with the folder's name.

**Cost.** None.

**Test.** `TestAMirrorWhoseURLIsTheCollectionKeepsToItsFolder` in `e2e/outside`, with `-long`.
