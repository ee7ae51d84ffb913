# archive-67: The dashboard showed an unconfirmed revision and history as if they were whole

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** If too few members answered to rule out a later write, a block's page said only how many held the revision, and that one honest holder was enough to keep it. Its history had no warning either. `where` and `log` warn in the same case.

**Cause.** The page spoke of an unconfirmed revision only if no member was missing, which is the rare case. It never looked at whether the log was confirmed.

**Fix.** Both are said.

**Cost.** None.

**Test.** `TestARevisionThatIsNotConfirmedIsNotShownAsTheNewest` and `TestAHistoryThatIsNotConfirmedSaysSo` in `internal/app/dashboard`.
