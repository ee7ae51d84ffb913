# reads-476: A home of `7df0df12` that lost its `floors` before the upgrade does not miss them

Status: open. Listed as `K9`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The home opens with no floors, and can return an older revision than it has seen. That breaks P2 and P34.

**Cause.** That release left no trace that a home has floors.

**Fix.** None has been tried. A `routes` file would give most such homes away. See [the decision](../floors.md).

**Cost.** None.

**Test.** `TestFloorsThatWereDeletedBeforeAnUpgradeAreMissed` in `internal/storage/home`.
