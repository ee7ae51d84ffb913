# writes-52: A write on condition of absence could save its own content and then report a conflict

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In random races against a hostile writer. The write lost to another tombstone, and began anew. The other writer then left a copy of its first proposal pending. The write finished that as a rival's, and reported a conflict, though the block now held its bytes under its id.

**Cause.** A write knew a copy of itself only if the whole change was the same. But one that begins anew takes another parent.

**Fix.** It goes by the id and the content, and reports an unknown outcome, as for any other copy.

**Cost.** None.

**Test.** `TestAWriteThatHasBegunAnewDoesNotSaveItsOwnCopyAndReportAConflict` in `internal/protocol/client/quorum`.
