# store-23: A store that could not be reopened said that it had lost nothing, and had nothing

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: while a failed reopening lasted, `Lost` named none of the lost proposals, and `Usage` counted no revision. A handover that began then would have counted the member for what it had lost.

**Cause.** Those calls cannot fail, and went by what the failed replay had read so far.

**Fix.** They go by what the store knew before.

**Cost.** None.

**Test.** `TestAStoreThatCannotBeReopenedStillKnowsWhatItHasAndHasLost` in `internal/storage/store`.
