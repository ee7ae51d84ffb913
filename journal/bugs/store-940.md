# store-940: Writes at the same moment, or beside a prune, can take a collection past its limit in one cohort

Status: open.

**Found by.** A reading of the code, for [store-850](store-850.md).

**How it showed.** In a test. A seat had room for one more block, and two passed the check: once since neither had been stored yet, and once since the collection had shrunk by a block in another seat. That breaks P25. It was not tried on real processes.

**Cause.** The check reserves nothing, so it does not see writes that are under way. And it bounds a seat's growth by the collection's net growth in the whole store, until the next weighing in the background.

**Fix.** None has been built. A member would have to reserve room from its check of a signed proposal until that is stored, and the store would have to count what a collection has gained apart from what it has lost.

**Cost.** None.

**Test.** `TestACohortKeepsToItsLimitWhateverElseIsUnderWay` in `internal/protocol/peer/quota` is marked.
