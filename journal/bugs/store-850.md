# store-850: A collection can pass its limit in one cohort by up to 4 MiB

Status: fixed.

**Found by.** An independent reading of the code.

**How it showed.** In a test. A seat was weighed just under its limit of 72 MiB, and then took 75. That breaks P25.

**Cause.** A member weighs a seat again only once the collection has grown by 4 MiB in its store. Until then it takes the growth to lie in other seats.

**Fix.** A member weighs the seat again whenever the growth could leave no room for the write, however small that growth is. So it weighs more often near the limit, and refuses only on a weight that it has seen. [store-940](store-940.md) is left.

An earlier fix took the growth to lie in this seat, and was undone. An independent test had 7 of 25 writes of ten bytes refused with 3 MiB of room, for as long as other cohorts were written to.

**Cost.** Within 5 MiB of the limit, a write can wait for a weighing of its seat, at most once for each write that the collection has stored at that member. In one run with 5,000 revisions in the seat, the median write there took 40 ms, against 27. The revisions are read only if the seat's have changed.

**Test.** `TestACohortKeepsToItsLimitBetweenWeighings` and `TestSmallWritesFillACohortExactlyWhileOthersGrow` in `internal/protocol/peer/quota`.
