# archive-30: `restore` exited with 0 before its files would survive a power cut

Status: fixed.

**Found by.** The review from outside of `b1b6fac` listed it, among what the documents had already admitted. Who first found it was not recorded.

**How it showed.** By reading: nothing was synced. After a power cut a file could be empty under its real name, with the one that it replaced gone.

**Cause.** `restore` renamed each file without syncing it, and never synced a folder.

**Fix.** Each file is synced before it is renamed, and so is one that was right already. Each folder is synced at the end, as is the one above any that was made for the target.

**Cost.** One sync for each file and each folder, which slows a tree of many small files on a slow disk. Go's source tree took 3.6 s on loopback, against 1.9 s; both are single runs.

**Test.** `TestARestoreSyncsAllThatItWritesAndSpoilsNothingIfItCannot` in `archive`.
