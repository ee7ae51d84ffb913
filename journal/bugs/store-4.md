# store-4: An owner could gather proofs far beyond its quota, by letting its proposals expire

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test: an owner had a quota's worth of proposals voted for, kept the proofs, and superseded them with a tombstone. Ten minutes later it could do so again, and in the end publish them all. Superseded proposals were also left out of the cohort's limit and of the census.

**Cause.** Members drop a superseded proposal after ten minutes, and with it went its weight. Its proof stays good, and must be taken.

**Fix.** Superseded proposals are weighed like any others. When one expires, its weight stays charged to its collection, for each block and term, until a prune passes it or the block is released.

**Cost.** Races that an honest writer has lost count against its quota until it prunes the block. A member that is new to a cohort, or has rebuilt its index, does not know of such weight, so the trick can still be repeated about once each time that a cohort's members have all changed ([store-15](store-15.md)).

**Test.** `TestProposalsThatHaveExpiredCountUntilTheyArePruned` in `internal/protocol/peer/quota`.
