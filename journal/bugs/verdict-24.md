# verdict-24: The verdict was `ok` while a member had a proof without its bytes

Status: fixed.

**Found by.** The simulator's [contests](../contests.md).

**How it showed.** In the simulator's contest, a member lacked a proof at the survey's first look, and had the proof without its bytes at the second. The verdict was `ok`.

**Cause.** The survey joined the best of two looks: the backlog of the first, which was zero only because the proof was missing too, and the count of the second.

**Fix.** A backlog that first shows at the second look is believed, unless a third look shows that it has gone.

**Cost.** A survey of a busy network can take half a second longer.

**Test.** `TestAProofThatComesWithoutItsBytesDoesNotMakeAMemberWhole` in `internal/protocol/client/survey`.
