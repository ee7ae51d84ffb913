# transport-28: A stranger could save up turns at the uplink and spend them at once

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A stranger asked for one fragment of each of 200 pieces, and then for the rest of them all. A node that was limited to 1 MB a second let 24 MB leave at once, which is a debt of 24 s.

**Cause.** Since [transport-27](transport-27.md) a request's turn lasts through any number of flights, but the shaper is charged only for what has left. So nothing bounded the turns that were outstanding.

**Fix.** A turn does not hold while the node's debt is at its limit, which is two seconds or the longest reply. The rest of the reply then waits in the fair queue.

**Cost.** While the node is that far behind, replies that have been begun wait again.

**Test.** `TestAStrangerCannotSaveUpTurnsAndSpendThemAtOnce` in `internal/transport`.
