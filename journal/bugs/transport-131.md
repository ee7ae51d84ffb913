# transport-131: The first moment of a flood can evict an honest reader, and get it refused

Status: fixed, for a reader that is under way at 1 Mbit/s. [transport-171](transport-171.md) has the rest.

**How it showed.** With the fix of [transport-130](transport-130.md), three copies of `TestStrangersHoldNothingThatOthersNeed` were run at once on four cores. In one run of 16, the read on a slow line got "no memory to spare for this call". The starved attackers had begun late, so that the pool filled only after the reader had begun.

**Cause.** A new hold is presumed to move as fast as a slow line, and the pool evicts with no margin. The reader had been silent for 0.17 s, and so was a tenth slower than a crowd that had just come. It was evicted, which marks its account, and when it asked again nothing in the pool was worse than it. The same rule is what marks the attackers within a second or two, so it cannot simply be taken out: [strangers](../strangers.md) has the trial of a margin.

**Fix.** Of the holds that a claim may evict, one that has really kept up its speed now goes after those whose speed is only presumed. Which holds may be evicted has not changed, so no claim is refused that was granted before. The advantage is at most an eighth of one mark, and grows only with time, so a first burst earns none. With a variant of the strangers' test, in which the reader begins a second before the attack, the read was refused in 4 runs of 6 before, and in none of 6 after.

**Cost.** Strangers who really move at over half of 1 Mbit/s are evicted after an honest transfer that has only just begun. In a model, 26 Mbit/s was enough to fill the memory for reads in that way, where it had taken 64. That is [transport-191](transport-191.md).

**Test.** `TestAReaderIsNotShutOutByTheFirstMomentOfAFlood`, `TestAReaderThatHasShownItsSpeedOutlastsAFlood` and `TestHoldsThatHaveShownTheirSpeedStillMakeWayForANewcomer` in `internal/flow`.
