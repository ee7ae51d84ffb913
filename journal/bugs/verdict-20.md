# verdict-20: One steward could make `status` keep gigabytes of pages

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With one steward down, another listed a thousand seats for each peer, page after page.

**Cause.** Only the number of pages was bounded.

**Fix.** A steward's list of peers is dropped once it takes 128 MiB.

**Cost.** None.

**Test.** `TestOneStewardCannotFillASurveysMemory` in `internal/protocol/client/survey`.
