# archive-436: Adding `photos` empties the mirror of `photos/2020/june`

Status: fixed.

**Found by.** An independent test of the fixes to mirrors and seeds.

**How it showed.** The mirror of a subfolder of the folder `photos/2020` followed the same path in the new folder, and `rclone` exited with 0.

**Cause.** [archive-421](archive-421.md) tries only the whole `Referer` as a folder's name.

**Fix.** A mirror whose URL is a path in two folders gets 409, since to prefer either would empty a mirror of the other. The documented way to mirror a subfolder ends the URL with the folder's name, and puts the path after `:webdav:`.

**Cost.** Such a mirror fails until its command is changed. If a URL has several segments after the collection, each request reads the list of folders, and gets 503 while that is unconfirmed or has a gap. To read each possible name instead was refused for good after a write-off. A mirror whose URL is the collection, with the folder's name after `:webdav:`, is not guarded, since its requests are those of a mirror of the whole collection.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
