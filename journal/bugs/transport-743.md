# transport-743: Strangers who send or draw 30 to 64 Mbit/s can have slow writers and long reads evicted

Status: open.

**Found by.** A model of the pools, in the work on [strangers](../strangers.md#what-is-left), which lists what else they can use up.

**How it showed.** In the model, strangers fill a pool with transfers that are each quicker than an honest writer's share of a slow line. That writer is evicted. That breaks P86.

**Cause.** A full pool evicts the transfer that holds the most for the least progress. Strangers who really move their bytes look the same as an honest crowd.

**Fix.** None has been found. To favour transfers that have shown some speed [helped attackers](transport-191.md) more than readers.

**Cost.** None.

**Test.** `TestStrangersWhoMoveTheirBytesDoNotEvictASlowWriter` in `internal/flow`.
