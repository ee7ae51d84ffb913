# reads-30: One liar that trickled held up a read for good, if the honest members had been busy

Status: fixed.

**Found by.** A test of the fix of [transport-110](transport-110.md). Who made that test was not recorded.

**How it showed.** In a test of the fix of [transport-110](transport-110.md). A cache trickled its piece, and the members were busy for 30 s. An hour later the read had not asked them again. A member that trickled did the same, which that fix had not brought, and for a large block one busy second was enough.

**Cause.** A fetch gives up a source that refuses four times in a row, and leaves it to the next round to ask it again. But the round does not end while the bytes of a proven revision are moving.

**Fix.** While a request for a missing part has outlasted its timeout, each holder that was given up only as busy is asked again, at most every 4 s. For a part that is on its way, that is a hedge within the budget. A holder that has itself dragged out a refusal is not asked again, so liars cannot keep each other in a fetch. Holders that have failed in other ways are asked again later ([repair-122](repair-122.md)).

**Cost.** A few more requests to busy members from a reader or a repairer whose transfer is slow.

**Test.** `TestALiarThatTricklesDoesNotKeepAReaderFromMembersThatWereBusy` in `internal/protocol/client/quorum`. `TestLiarsThatDragOutTheirRefusalsCannotKeepAFetchGoing` in `internal/protocol/common/gather` guards the other side.
