# transport-181: When every line is full, caches add to the load, and more large reads are refused

Status: fixed, by the [new design of the caches](../hot-blocks.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With seed 3, `home` missed 155 of 2,343 reads in one run on a quiet host. On four cores of a busy one, three more runs of its first 70 s missed 39, 58 and 84, and one of `b1b6fac` missed 38. They were refused after ten seconds. Nearly all were due 45 to 60 s into the load.

**Cause.** We logged every read, and each peer's shaper once a second. In those 15 s, that seed's reads and writes ask for 26 to 30 MB a second, and the peers that still serve send 24 to 27 between them. Every one of them has a queue. Three readers in half a second then make a block of 1 MB hot, and its members name caches whose lines are as full as their own. Filling those took 2.3 MB a second, ahead of the readers' pieces. With `no_caches`, the same seed missed one read. Seed 10 asks for 39 MB a second for 5 s, and missed 37.

A starved machine makes it worse. On two cores, the delay line was 0.2 to 0.3 s late at p99, and peers lost their pings. Many then halved their ceilings or worse, and took 10 s or more to raise them again. Seed 3 missed 143 and 321 reads so, and seed 2 missed 121. On three or four cores, seed 2 missed 0, 1, 5 and 6 in its first 70 s, where `TestReadsAtHomeRarelyMiss` allows 58.

**Fix.** A queue no longer makes a block hot. Unless the cohort cannot carry the readers, a member neither fills nor names a cache that reports a queue. Seed 3 of `home` has not been run again.

Before that, we had a member name no caches for a block that it could carry itself, unless most of those that had answered had no queue. Seed 3 then missed 21 reads. With that rule only for a block that is not hot yet, it missed 2 and 47. But `TestACrowdOfAnySizeIsServedQuicklyWhileItsBlockIsRewritten` failed one run in 10 with the first, and one in 40 with the second, against none in 70 without. As in [faults-3](faults-3.md), we think that its readers are slow while some members take the block for hot and others do not.

**Cost.** None.

**Test.** `TestAFewReadersAreNotSentToCachesThatAreAsBusyAsTheCohort` in `internal/peer/hot`.
