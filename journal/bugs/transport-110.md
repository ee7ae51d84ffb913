# transport-110: A read gave up honest caches that were slow, and then never ended

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The fix of transport-80 brought it. In a scripted read the members were busy, and the caches of one piece took 12 s. The read had taken 12 s before, and now failed after two minutes and 1,176 requests to the members. With caches that took 6 s it asked the members 149 times in place of 5. A reader on a very narrow line failed too, if the block's last piece was short.

**Cause.** A cache that had been given up no longer counted as a source. So the members were asked outside the budget for hedges, and when they had refused, the round ended and forgot the pieces that were still arriving. And a last piece of a few bytes was taken for proof that the reader's own line was sound.

**Fix.** A cache is given up as slow only once a piece as long as its own has come. Its bytes are still waited for, and meanwhile only another cache is asked outside the budget.

**Cost.** If every cache of a piece trickles, the reader turns to the members no sooner than its budget allows, as before transport-80. With seven such pieces that took 7 s in place of 3.

**Test.** `TestHonestCachesThatAreSlowStillServeAReadAndSpareTheMembers` and `TestAShortLastPieceDoesNotVouchForAReadersNarrowLine` in `internal/protocol/client/quorum`.
