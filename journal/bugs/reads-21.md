# reads-21: A read was refused because it no longer waited for the slow members that it needed

Status: fixed.

**Found by.** A test of the fix of [sim-24](sim-24.md). Who made that test was not recorded.

**How it showed.** In a test of the fix of [sim-24](sim-24.md). Three honest members' lines filled up until their heads took over five seconds, with bytes moving all the while. Every strict read, and every read of an absent block, was then refused. Before that fix they had succeeded.

**Cause.** The bound on the wait for a head held as soon as more than f members had answered, though it takes t to confirm a read. Further rounds had the same bound.

**Fix.** The bound does not hold while the read would be refused as it stands, and those who have yet to answer could confirm it.

**Cost.** A liar can again hold up such a read by its own round trip, but only while fewer than t other members confirm it.

**Test.** `TestAReadThatWouldBeRefusedWaitsForTheSlowMembersThatItNeeds` in `internal/protocol/client/quorum`.
