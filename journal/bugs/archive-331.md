# archive-331: `move` can take a cohort that was cut off until its write-off for the newest

Status: open.

**Found by.** Reading the code, while fixing [archive-325](archive-325.md).

**How it showed.** Only in a test of the salvage so far. All members of a cohort, and every other peer that `move` asks, are cut off without a restart for a whole write-off, and are reached again only once the stewards are lost. Nothing is doubted, and the later term is not found.

**Cause.** Such members answer just as they would if only the stewards had gone.

**Fix.** None was tried. Members would have to say when they last held a lease, or their successors go on telling them of the later term.

**Cost.** None.

**Test.** `TestASalvageDoubtsACohortThatWasCutOffUntilItWasReplaced` in `survey`.

**Meanwhile.** Give the old genesis a seed that served until the stewards stopped, with `reseed --seed`.
