# archive-181: With a page of the index missing, `restore` and `where` named one folder of a dozen

Status: fixed.

**Found by.** A trial of folders and moves, on the real programs.

**How it showed.** A folder had forty folders of ten files each, and one page of its index could not be had. `restore` named one folder and said that the rest were restored, and `where` named the same one. Thirteen more were there and empty. The exit code of `restore` was rightly 4.

**Cause.** A page has the entries of many folders, and only the one in which it begins was reported.

**Fix.** A walk that goes on past a missing page keeps the names of the folders whose entries are yet to come, and reports each that may have entries in that page. A folder whose own entry is missing is covered by one above it. A restore of one path no longer names a folder outside that path.

**Cost.** A folder is also named if it was empty, or if its entries begin just after the page, since nothing shows that. For a page that is only short of copies, `where` still names the first folder, as the guide now says.

**Test.** `TestEveryFolderThatALostPageLeavesShortIsNamed` in `archive`.
