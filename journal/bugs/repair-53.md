# repair-53: A copy from a seat that came and went within one round of release got no wait at all

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. A holder had stopped waiting for two honest members. It got its seat back, saved a revision and lost the seat again, all between two rounds of release. Five liars gave receipts while the honest two could not take the copy, and the holder dropped it at its first sweep.

**Cause.** The grace began again only if a round found the peer seated, and a round can take minutes. Until [repair-39](repair-39.md), the new term would at least have begun the wait again.

**Fix.** The peer notes its seats whenever they change, and the next round begins the grace again for all of those.

**Cost.** None.

**Test.** `TestASeatThatComesAndGoesBetweenTwoRoundsStartsTheWaitAgain` in `internal/protocol/peer/repair`.
