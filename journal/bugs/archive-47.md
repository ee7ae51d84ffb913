# archive-47: A small folder in the first format made `ls` or `restore` hold over 500 MiB

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** 511 listings of 1 MiB, one inside the other, are a few hundred kilobytes when stored. A walk held 535 MiB.

**Cause.** A walk keeps a chunk of each listing that it is in, and only the depth was limited.

**Fix.** A walk is refused once those come to 128 MiB.

**Cost.** A first-format folder with some 20,000 entries in each of a hundred nested folders would be refused.

**Test.** `TestAWalkInTheFirstFormatHoldsABoundedPartOfItsListings` in `archive`.
