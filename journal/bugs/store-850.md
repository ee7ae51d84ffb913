# store-850: A collection could pass its limit in one cohort by up to 4 MiB

Status: fixed.

**Found by.** An independent reading of the code.

**How it showed.** In a test. A seat was weighed just under its limit of 72 MiB, and then took 75. That broke P25.

**Cause.** A member weighs a seat again only once the collection has grown by 4 MiB in its store. Until then it took the growth to lie in other seats.

**Fix.** It takes the growth to lie in this seat.

**Cost.** Within 4 MiB of the limit, a write that fits can be refused until the next weighing, if the collection has just grown in the member's other seats.

**Test.** `TestACohortKeepsToItsLimitBetweenWeighings` in `internal/protocol/quota`.
