# archive-7408: Very many folders end `ls` and `gc` for good

Status: open.

**Found by.** A test on real processes.

**How it showed.** After 8,700 folders with names of 512 bytes, `ls` and `check` exited with 4, and `gc` erased no chunk. `add` had given no warning, and to delete folders did not help. With names of 40 bytes it takes about 120,000.

**Cause.** `maxLabelBytes` guards a reader against a stranger's collection, but binds the owner too. Labels are never erased, and those of deleted folders count. The sweep takes the refusal for a partial listing.

**Fix.** None has been built. A higher limit passes the test, and only moves the bug. The labels would have to be read a page at a time.

**Test.** `TestDeletedFoldersDoNotKeepTheOthersFromBeingListed` in `archive`.
