# archive-766: On an overlay over tmpfs, `add` misses another user's mapping

Status: fixed.

**Found by.** It was admitted with [archive-179](archive-179.md).

**How it showed.** Root had mapped a user's file for writing, and closed it. That user's watch took the file for still, so bytes that go back and forth could be saved as a mixture.

**Cause.** There neither a lease nor a time shows such a mapping, and `/proc` shows other users' processes only to root.

**Fix.** On such a disk `add` refuses unless it runs as root, since the kernel gives no other sign.

**Cost.** Others must add a copy from a disk or a tmpfs.

**Test.** `TestAnOwnerNoticesAnotherUsersMappingOnAnOverlayInMemory` in `archive`.
