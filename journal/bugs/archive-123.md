# archive-123: After a mending of unknown outcome, the next one called a short list whole

Status: fixed. It is what [archive-93](archive-93.md) and [archive-32](archive-32.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test, a part of the list could not be read, and the write by which `--mend-list` replaced it was saved with an unknown outcome. The owner was told only of that. The second run succeeded, so nothing ever said to add the missing folders first.

**Cause.** The advice came only with a write that was known to be saved.

**Fix.** It comes also with one that may have been.

**Cost.** None.

**Test.** `TestAMendingWhoseOutcomeIsUnknownStillSaysThatFoldersMayBeMissing` in `archive`.
