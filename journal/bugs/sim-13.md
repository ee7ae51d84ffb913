# sim-13: Three contests were reported in which the protocol had done right

Status: fixed.

**Found by.** [Runs of the simulator](../contests.md#what-they-find), in which its judge was wrong.

**How it showed.** With seed 20017685, `where` named a former member that released its copy after it had answered. With seed 20016807, a conditional write ended as unknown after 196 ms. An honest writer whose clock was ahead had died and left a proposal at a few members, above the one that this write then signed. Seed 20012266 at `1695baf` was the same.

**Cause.** The judge looked at the disks only after `where` had returned. And it wanted every conditional write to settle, though a write whose proposal may be proven, and lies under another's, has no other true outcome.

**Fix.** A holder may have had its copy when the call began. A conditional write may end as unknown before its time is up, if an honest write of unknown outcome has signed above its first proposal.

**Cost.** None.

**Test.** `TestHonestCallsSucceedWhileAGangLies` in `internal/lab/sim` runs that judge. The seeds show the faults at `b26e0f5e` and `c834f6d4`.
