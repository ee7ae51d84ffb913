# archive-31: The list of folders used up the collection's share of one cohort

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** By reasoning, and then in a test: 400 long names left 8 MB in the revisions of one block. About 2,000 names would reach the cap of 64 MiB, and no new folder could be listed.

**Cause.** Each new name rewrote the whole list, and every revision counts.

**Fix.** The list is a chain of volumes of 8 KiB, each in its own cohort.

**Cost.** The list has a new layout. An older program sees only its first volume, and drops the mark of a gap if it writes there. A reader makes one more read for each 8 KiB of names.

**Test.** `TestNoBlockOfTheListOutgrowsItsShareOfACohort` in `archive`.
