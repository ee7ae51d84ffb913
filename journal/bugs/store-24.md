# store-24: One failed read could make a program rebuild a later release's index

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: the store opened, where it should have been refused.

**Cause.** The index's version was checked in one read, whose failure was passed over. The next read took the same value for damage.

**Fix.** Both reads check the version. An index of which neither read works is rebuilt, as any unreadable one is at a start. That is no bug, since its version cannot be known, and the log has all that it held. An independent review agrees, and saw such a store keep its id and every revision.

**Cost.** None.

**Test.** `TestANewerIndexIsRefusedThoughAReadOfItFails` in `internal/storage/store`.
