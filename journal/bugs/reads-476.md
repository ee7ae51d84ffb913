# reads-476: A home of `7df0df12` that lost its `floors` before the upgrade does not miss them

Status: fixed. Listed as `K9`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The home opened with no floors, and could return an older revision than it had seen. That broke P2 and P34.

**Cause.** That release left no trace that a home has floors.

**Fix.** A `routes` file counts as a trace too, since every client writes one after it has made its floors. `reseed`, which has no floors, no longer makes one.
A home that has lost both is a key with a genesis, which is what a new home is.

**Cost.** A home in which an older release has run `reseed` and nothing else needs `reset-floors` once.

**Test.** `TestFloorsThatWereDeletedBeforeAnUpgradeAreMissed` in `internal/storage/home`.
