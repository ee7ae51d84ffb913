# archive-7303: `erase` could not reach the parts that an earlier release had uploaded

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** It exited with 4 on every run and named no block, and the object's bytes stayed.

**Cause.** Parts were found only by entries in a roster, which `73da3cd6` did not write.

**Fix.** An erasure also takes the ended parts that use the object's chunks. If another block keeps them, it names that.

**Cost.** None.

**Tests.** `TestAnErasureReachesThePartsThatShareItsChunks`.
