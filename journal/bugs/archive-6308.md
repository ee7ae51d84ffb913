# archive-6308: to abort an upload ordered a deleted object erased

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After `revoke` and `cancel --by`, the owner had an order on the object that the owner never gave.

**Cause.** The abort's fence, and the tombstone that reserves a name, were plain deletes.

**Fix.** Both use `Client.Fence`, which gives no order.

**Cost.** None.

**Tests.** `TestAnAbortGivesNoOrder`.
