# archive-6101: `gc` made an unanchored revision anchored

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A read that exited with 9 gave the same bytes with 0 after `gc` had carried out an old prune.

**Cause.** An erasure, a fence and a cancel each repeat a revision under a new proof. Only `prune` looked whether the old one was in doubt.

**Fix.** All of them go through `Sweep.copy`, which refuses an unanchored or forked revision. Chunks are exempt, since their hashes vouch for them.

**Cost.** Such a block must be written again before its orders are carried out.

**Tests.** `TestNoSweepSavesAnUnanchoredRevisionAgain`.
