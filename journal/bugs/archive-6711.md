# archive-6711: `cat` called a file absent, or gave another folder's

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** With the folders `photos` and `photos/2020`, `cat photos/2020/a.jpg` disagreed with the gateway.

**Cause.** It took the longest name that was a folder, whether or not that had the path.

**Fix.** It takes the shortest that has the path, as the gateway does.

**Cost.** A name with slashes takes a read for each shorter name, and is refused while one of those cannot be read.

**Test.** `TestAPathIsInTheFolderWithTheShortestNameThatHasIt` in `archive`.
