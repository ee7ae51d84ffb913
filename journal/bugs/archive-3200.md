# archive-3200: `tar` spoils the folders of a revision that comes as one file

Status: fixed.

**Found by.** Unpacking `?format=tar` as documented, and comparing every time and permission.

**How it showed.** With GNU tar, each subfolder that had a later sibling got the time of the unpacking, with exit code 0. A user other than root could not unpack the files of a read-only subfolder at all.

**Cause.** The file had the order of the index, in which all of a folder's own entries come before anything below them. GNU tar finishes a folder at the first entry outside it.

**Fix.** The gateway holds each subfolder back until its contents begin. Looking each one up again would need no memory, but would decode two pages of the index for every folder.

**Cost.** The names of the subfolders that are yet to come. The walk already kept a hash for each.

**Test.** `TestEachFolderComesRightBeforeItsContents` in `internal/app/gateway`, and `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`.
