# outside-9: An `add` that was interrupted exited with 1, though it may have been saved

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Eleven interrupted runs exited with 1, and one of those trees was later restored as the newest.

**Cause.** The command replaced every error after an interruption with the word "interrupted", and lost its class.

**Fix.** An interruption after the manifest was sent exits with 6. One before that exits with 1, even if a chunk was on its way.

**Cost.** None.

**Test.** `TestAnInterruptedAddThatMayBeSavedSaysSo` in `internal/app/cli`, and `TestAnInterruptedAddIsUnknownOnlyOnceItsManifestIsSent` in `archive`.
