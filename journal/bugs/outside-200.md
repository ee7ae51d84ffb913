# outside-200: Members that are killed just after they are seated forget their cohort while the stewards are away

Status: fixed.

**Found by.** Repeated runs of the tests on two cores.

**How it showed.** `TestACollectionOutlivesItsStewardsAndTheirKeys` failed once on two cores, and then passed 32 times. Its peers had their first seats for under three seconds, and had saved writes, when they and all the stewards were killed. The six that started again had their revisions, but no saved routes, so `move` was refused: no node showed the way to the cohort. With the periodic save turned off, that test fails in this way without the fix, and passes with it.

**Cause.** A peer saved its routes once in three heartbeats, which is 15 s with the public timers, and voted without waiting for that. It was the same at `b1b6fac`. A flag said whether there was anything to save, and it was wrong in three ways: it was lowered even if the write failed, it was raised just before the route was learned, and it was not raised for a route that came from a neighbour. A peer's first directory also waited as long as any later one, which is an hour for one of 4 MB.

**Fix.** A member saves its routes before it begins a handover. If the disk refuses them, the term opens all the same and the write is tried again. The flag is gone: the peer compares what it knows with what it last saved. The first directory is saved at once.

**Cost.** Each handover begins one synced write of the file of routes later. That file has the directory too, and seats that come together share a write. If the peer's home is stalled, it opens no new term, even if its store is on another disk; its leases are still renewed. A member whose disk refuses the file can still forget a route in a crash.

**Test.** `TestAMemberHasSavedItsRouteBeforeItVotes`, `TestHeartbeatsGoOnAndTheTermWaitsWhileItsRouteIsBeingSaved`, `TestAFullDiskHoldsUpNoTermAndGetsTheRouteOnceItHasRoom`, `TestARouteThatANeighbourBringsIsSavedToo` and `TestAPeersFirstDirectoryIsSavedAtOnce` in `internal/protocol/peer/membership`.
