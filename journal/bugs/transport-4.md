# transport-4: One stranger shut out every writer that had run out of credit

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** After eight conflicts, all of a writer's writes failed for as long as a stranger sent small requests to three members. Thirty frame headers a second left a known neighbour unread.

**Cause.** All senders without credit shared one token bucket, first come first served, and a stream was charged for the length that it only announced.

**Fix.** Each account has a small rate that no other can take, with which it can earn credit again. Known nodes have buckets apart from strangers, so a heartbeat cannot be held up either. The bulk of a frame is charged once it has come.

**Cost.** A flood from many addresses gets two more requests a second checked for each address. A writer that shares its public address with the stranger still shared its rate, until [transport-23](transport-23.md).

**Test.** `TestAStrangerCannotShutOutAWriterThatHasMetConflicts` in `e2e`, and `TestAnnouncedFramesDoNotUseUpTheTurnsOfAKnownNode` in `internal/transport`.
