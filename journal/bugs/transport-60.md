# transport-60: A reader in a crowd asked lying caches one by one, and then waited for a busy one

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `TestACrowdOfAnySizeIsServedQuicklyWhileItsBlockIsRewritten` failed about once in 300 runs, with a p99 just over 400 ms for the largest crowd.

**Cause.** We logged every request of the slow reads, and they were all alike. In that town, three of the caches of one piece lie. A reader lost a round trip to each of two or three of them, and then asked an honest one. That cache also has to feed the liars' part of the line, so it took 150 to 200 ms, and a hedge came only after 100 ms or more. Members name caches at random, so chance decided whether three reads of one run went that way.

**Fix.** Once two caches have sent wrong bytes for a piece, it is asked of two sources at a time, out of the usual budget for hedges. Reads of over 380 ms fell from 48 in 205 runs of that crowd to 1 in 129, and the highest p99 from 401 to 317 ms.

**Cost.** A reader that has met two liars may be sent that piece twice.

**Test.** `TestAPieceThatTwoCachesHaveSpoiledIsAskedOfTwoAtATime` in `internal/protocol/common/gather`.
