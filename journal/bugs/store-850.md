# store-850: A collection can pass its limit in one cohort by up to 4 MiB

Status: open. A fix was tried and undone.

**Found by.** An independent reading of the code.

**How it showed.** In a test. A seat was weighed just under its limit of 72 MiB, and then took 75. That breaks P25.

**Cause.** A member weighs a seat again only once the collection has grown by 4 MiB in its store. Until then it takes the growth to lie in other seats.

**Fix.** None yet. We took the growth to lie in this seat. An independent test then had 7 of 25 writes of ten bytes refused with 3 MiB of room, for as long as other cohorts were written to. A member could instead weigh a seat more often as it nears the limit.

**Cost.** None.

**Test.** `TestACohortKeepsToItsLimitBetweenWeighings` in `internal/protocol/quota`.
