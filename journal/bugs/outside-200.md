# outside-200: Members that are killed just after they are seated forget their cohort while the stewards are away

Status: open. No fix has been tried.

**How it showed.** `TestACollectionOutlivesItsStewardsAndTheirKeys` failed once on two cores, and then passed 32 times. Its peers had their first seats for under three seconds, and had saved writes, when they and all the stewards were killed. The six that started again had their revisions, but no saved routes, so `move` was refused: no node showed the way to the cohort. That test can fail in the same way again.

**Cause.** A peer saves its routes once in three heartbeats, which is 15 s with the public timers, and votes without waiting for that. It was the same at `b1b6fac`.

**Fix.** None yet. A member should save a route before it says that it is ready.

**Cost.** None.

**Test.** `TestAMemberHasSavedItsRouteBeforeItVotes` in `internal/protocol/membership`, marked as expected to fail.

**Meanwhile.** If all the stewards are down and a whole cohort was killed within 15 s of being seated, reads and `move` of its blocks can be refused until a steward is back; the bytes stay on disk, so keep the peers' stores and the stewards' keys.
