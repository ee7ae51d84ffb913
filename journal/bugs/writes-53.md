# writes-53: One liar could hold up a read for good by trickling pieces that had already come

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In random tests of [reads-30](reads-30.md) and [repair-122](repair-122.md). A liar trickled six pieces of a large block. The honest members brought those too, but for a while were busy or failed with another piece. An hour later the read had not asked them again.

**Cause.** Those fixes ask holders again only while a request for a missing part drags. But a source is asked for six parts at most, so the fetch was waiting for the liar to have room, with no such request under way.

**Fix.** Any request that drags counts, if its source has no room for another.

**Cost.** None beyond that of those fixes.

**Test.** `TestALiarThatTricklesPiecesWhichHaveComeDoesNotHoldUpTheRest` in `internal/protocol/client/quorum`.
