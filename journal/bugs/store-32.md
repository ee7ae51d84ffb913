# store-32: A last copy that could be read only to check receipts was released

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: five liars gave receipts, and the holder could not read its copy for the whole wait. Its disk came back in the middle of a sweep, after the offers to the two honest members had failed. It checked the receipts, and dropped the last honest copy.

**Cause.** The new wait of [repair-38](repair-38.md) began only if the copy could be read at the start of a page, and nothing kept a copy that was noted as unread from going.

**Fix.** Such a copy goes only if every member has answered for it, or once it has had its new wait.

**Cost.** None.

**Test.** `TestACopyThatIsReadOnlyToCheckReceiptsIsNotReleased` in `internal/protocol/peer/repair`.
