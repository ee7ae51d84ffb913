**Fix.** A member saves its routes before it begins a handover. If the disk refuses them, the term opens all the same and the write is tried again. The flag is gone: the peer compares what it knows with what it last saved. A new directory is saved as soon as the last write has been paid for, so the first is saved at once.

**Cost.** Each handover begins one synced write of the file of routes later. That file has the directory too, and seats that come together share a write. If the peer's home is stalled, it opens no new term, even if its store is on another disk; its leases are still renewed. A member whose disk refuses the file can still forget a route in a crash.

**Test.** `TestAMemberHasSavedItsRouteBeforeItVotes`, `TestHeartbeatsGoOnAndTheTermWaitsWhileItsRouteIsBeingSaved`, `TestAFullDiskHoldsUpNoTermAndGetsTheRouteOnceItHasRoom`, `TestARouteThatANeighbourBringsIsSavedToo` and `TestAPeersFirstDirectoryIsSavedAtOnce` in `internal/protocol/membership`.
