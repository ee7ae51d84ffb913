# store-40: A holder whose disk took no writes never offered a copy that it could read again

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: a holder's disk failed its reads for a while, and then became read-only. The only copy of a revision could be read again, and never reached the cohort. Nor did the others on its page.

**Cause.** The new wait of [repair-38](repair-38.md) has to be saved, and the copy's note removed. When either write failed, the round ended before it had offered anything.

**Fix.** A copy whose note cannot be read or removed stays noted, so it is kept, and its page is offered as usual.

**Cost.** One sync for each copy that can be read again.

**Test.** `TestAHolderWhoseDiskTakesNoWritesStillOffersACopyThatItCanReadAgain` in `internal/protocol/peer/repair`.
