# archive-43: A gap in the list of folders was erased if it began between a writer's read and its write

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The list was fresh, though a lost term may have held names.

**Cause.** A writer left the mark of a gap only if its read had shown one, and a reader looked only at a supplement's newest revision.

**Fix.** A writer whose write of a volume reports a gap leaves the mark in a supplement. A reader reports a gap after any revision of a supplement, until the owner mends the list.

**Cost.** None.

**Test.** `TestAGapThatOnlyTheWriteOfTheListMeetsIsNotErased` and `TestAGapBelowASupplementsNewestRevisionIsReported` in `archive`.
