# transport-8: One stranger's reads all went to the disk at once

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With a slow disk, 2,996 of a stranger's reads were at the disk together, and another reader timed out behind them.

**Cause.** Nothing bounded how many reads ran, and a handler that blocks lets the next one start. So the backlog left the fair queue.

**Fix.** At most 64 reads of the store run at once for strangers, and as many for known nodes. Requests that wait for other nodes, such as `Gather`, do not count. A stranger's `Urgent` and `ListPending` queue as repair.

**Cost.** A new member's handover has the priority of repair until the old member knows it.

**Test.** `TestOneStrangersReadsDoNotAllWaitAtTheDisk` in `internal/transport`.
