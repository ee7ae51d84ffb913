# writes-12: A silent member can hold up a prune behind a write that ran into the quota at only one or two members

Status: open. The only way out that was found would let an owner and one liar pass the quota without end.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A write at the edge of the quota was pending at two members, and a third was silent. The prune of that block was refused. Two liars that show the write and will not vote for it can do the same.

**Cause.** Four promises are too few to do without the two, and two votes are too few for the others to finish the write beyond the quota (protocol-16).

**Fix.** To finish it on the word of one member would let a liar second new writes, in every term, and a member can bring about a new term by restarting. So the prune is refused until the member answers or the next handover spreads the write. An independent review agrees that the write can be neither passed over nor finished for nothing. An allowance that members kept on disk across terms would bound what an owner gains. But it would let one liar second a write, which `TestFinishingIsNoWayRoundAQuota` forbids, and each newcomer would bring a new allowance, so it was not built.

**Cost.** None.

**Test.** `TestASilentMemberCannotHoldUpAPruneBehindAWriteThatRanIntoTheQuota` in `internal/protocol/client/quorum`.

**Meanwhile.** If `prune` of one block is refused while your quota is spent and a member is down, try again once that member is back or replaced, or prune other blocks first.
