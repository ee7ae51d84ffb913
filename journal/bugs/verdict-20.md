# verdict-20: One steward could make `status` keep gigabytes of pages

Status: fixed.

**How it showed.** With one steward down, another listed a thousand seats for each peer, page after page.

**Cause.** Only the number of pages was bounded.

**Fix.** A steward's list of peers is dropped once it takes 128 MiB.

**Cost.** None.

**Test.** `TestOneStewardCannotFillASurveysMemory` in `internal/protocol/survey`.
