# reads-3: A liar's false addresses could outlast the search that had heard them

Status: fixed.

**Found by.** The simulator's [contests](../contests.md).

**How it showed.** In the simulator's contests, a call ended when only a lying guide had answered, and that client's next write never found the members. In others, liars confirmed a read and then refused to list, and the log was unconfirmed for want of one member whose address was false.

**Cause.** One node's word marked a route as checked, so the next call did not ask the way. A write looked again only at its fifth turn, and a log never did.

**Fix.** A route is checked only once more than f nodes have named it. A write that fails before t members have answered at its addresses looks again at once. A log does so first, unless every member has answered at its address.

**Cost.** A log takes a round trip more while some member has never answered.

**Test.** `TestASearchThatWasCutShortDoesNotStopLaterWrites` and `TestLiarsWhoDoNotListCannotKeepALogFromAMemberWithAFalseAddress` in `internal/protocol/client/quorum`.
