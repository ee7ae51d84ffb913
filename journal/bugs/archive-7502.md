# archive-7502: `ls` of a folder's own name listed a part of another

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** With the folders `photos` and `photos/2020`, `ls photos/2020` disagreed with `restore`. If `photos` was a plain block that had rotted, `ls` and `cat` of `photos/2020` exited with 4.

**Cause.** Since [archive-6711](archive-6711.md), the whole name came last, and a shorter one that could not be read ended the search.

**Fix.** `ls` and `find` try the whole name first. A shorter name that cannot be read is passed over if its size, or the list of folders, shows that it is no folder. If nothing else has the path, the read is still refused.

**Cost.** `ls NAME/PATH` takes one more read, and is refused while the whole name's cohort is out of reach.

**Test.** `TestAFoldersOwnNameComesFirstInAListing` and `TestALostBlockHidesNoFolderBelowItsName` in `archive`.
