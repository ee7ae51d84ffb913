# sim-24: A liar could teach a reader to wait for its head ever longer

Status: fixed.

**Found by.** The simulator's [contests](../contests.md), when their slowest calls were traced.

**How it showed.** In a contest whose gang was made to answer slowly far more often, a log of an empty block took all of its 10 s. Six members had answered within 31 ms, and a liar was trickling its head. In a test, each read of an absent block took half as long again as the last.

**Cause.** Before it says "absent", and whenever it is not confirmed, a read waits for each member by that member's own round trip, which a liar can make as long as it likes. The request's timeout was meant to bound that, but stands still while bytes are moving.

**Fix.** Once more than f members have answered, a round waits for another's head for five seconds at most, or eight times as long as the others took. The same bound holds for the other side of a fork, and for a log's grace.

**Cost.** A member whose heads take longer than that is not heard, even if their bytes keep moving, unless the read cannot do without it: see [reads-21](reads-21.md). A liar can still cost each read of an absent block five seconds.

**Test.** `TestALiarCannotTeachAReaderToWaitForItsHeadEverLonger` in `internal/protocol/client/quorum`.
