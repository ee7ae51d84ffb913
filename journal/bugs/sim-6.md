# sim-6: The simulator took a true gap for a network that does not work

Status: fixed.

**Found by.** [Runs of the simulator](../contests.md#what-they-find), in which its judge was wrong.

**How it showed.** In the run with seed 20003497, three members of four had damaged records. The last write was saved just before their term ended with a gap, so every later read rightly had that gap. The judge reported that no read was confirmed within a minute.

**Cause.** It wrote once, and then only read. Nothing confirms a revision that a gap hides, until the block is written again.

**Fix.** In a run that has damaged records, it writes again if a charter's gap hides its write. Any other run has one write, as before. The minute is the same, and it still wants a saved write and then a confirmed read.

**Cost.** None.

**Test.** `TestPromisesHoldUnderEverySeed` in `internal/lab/sim` runs that judge. The seed shows the fault at `36f2395`; later commits deal the seeds anew.
