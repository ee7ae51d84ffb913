# archive-6707: A resumed `check` passed a revision that it had never sampled

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A block was written again between two runs, and the new revision rotted. The second run exited with 0.

**Cause.** What had been sampled was remembered by name alone.

**Fix.** It is remembered with its revision, content and cohort.

**Cost.** Eight more bytes for each block, and a second question for one that has changed.

**Test.** `TestAResumedCheckSamplesARevisionThatHasComeSince` in `archive`.
