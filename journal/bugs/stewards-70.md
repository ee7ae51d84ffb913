# stewards-70: A peer that kept changing its address could hold up handovers

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test, one member or former member had a new address each time that a steward was asked. All four stewards were honest, and no attempt to fetch the seat succeeded. The ledger takes several new addresses a second from one peer, so this can hit any member whose round trip to the stewards is longer than the time between two.

**Cause.** The fix of [stewards-61](stewards-61.md) wanted the whole seat to be the same from two stewards, who are asked one after the other.

**Fix.** The charters must still be the same, but each member's address is judged by itself. Once 2f+1 stewards have given the same charters, where f of them may lie, the honest ones have seconded every address that stands still. Any other is that of a peer who is moving, and is taken from the last reply.

**Cost.** A handover next to such a peer asks three stewards of four, and not two. An honest peer that moves at that very moment may be missed for one attempt.

**Test.** `TestAPeerThatKeepsMovingCannotHoldUpAHandover` in `internal/protocol/peer/membership`.
