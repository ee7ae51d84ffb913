# repair-6810: `leave` could not succeed in a container

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** From a second container it said that the running peer was not running. In the peer's own it was killed at the moment of success.

**Cause.** A lock's holder has the id 0 where it cannot be seen, which was taken for no holder. When a container's first process ends, the others are killed.

**Fix.** `leave` asks by a shared lock on the peer's key, which needs neither an id nor a write. It still sends its signal where it can, for peers of earlier releases. The peer lets go of its home, and then waits up to 5 s for that lock to go.

**Cost.** A peer looks at the lock once a second.

**Test.** `TestLeaveSucceedsForAPeerInAContainer` in `cmd/lanternpost`.
