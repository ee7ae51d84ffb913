# archive-9: `add` said "refused" (exit 4) of a folder that was saved

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A line dropped during the manifest's write, or the cohort that lists folders was stalled. `add` exited with 4, which promises that nothing was written.

**Cause.** Only the last attempt's error was returned, so an earlier unknown outcome was forgotten. The list's refusal was also passed on as the whole command's.

**Fix.** Once an attempt at the manifest has had an unknown outcome, that is the error. Trouble with the list is never the command's error; see admitted-8.

**Cost.** None.

**Test.** `TestAnAddThatMayHaveTakenEffectIsNotCalledRefused` and `TestAnAddThatIsSavedButNotListedIsNotCalledRefused` in `archive`, and `TestAddDoesNotSayRefusedOfAFolderThatItHasSaved` in `e2e/outside`.
