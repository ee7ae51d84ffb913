# archive-6107: `gc` doubled a folder whose delete had been cancelled

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A folder of 9 MB came to count 18, with no order waiting, and spent its quota.

**Cause.** The sweep erased the first copy of each chunk by a revision that repeated the second. That left two, under no order.

**Fix.** It no longer erases a spare copy. That stays under its order, and a chunk that is written again after a cancel without room gets one.

**Cost.** The spare copy stays on disk until the chunk goes, and takes of the allowance for what waits. One copy is out of reach, since every erasure repeats the content.

**Tests.** `TestAChunkThatIsNeededAgainCountsOnce`.
