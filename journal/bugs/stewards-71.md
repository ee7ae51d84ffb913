# stewards-71: `nominate` let a council shrink to three and move a steward at once

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** On real processes, `nominate` voted for three of four stewards, one of them at an address where nothing ran. The guide says that such a steward is not counted. A council of three needs every steward, both to grant leases and to vote for another address.

**Cause.** A council that bears no fault could never move a steward if that one were not counted, so it is excepted. The exception looked only at the next council, and so also covered one that could move first and shrink later.

**Fix.** The exception holds only if the serving council bears no fault either. The guide now tells of it.

**Cost.** Such a change takes two votes.

**Test.** `TestNominateLetsAStewardMoveUncheckedOnlyIfThereIsNoOtherWay` in `internal/steward`.
