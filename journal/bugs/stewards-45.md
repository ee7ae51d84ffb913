# stewards-45: Mending the torn end of its log could cost a steward its lock, unnoticed

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: a steward had a lock, one damaged bit in a part of its log that it no longer needed, and a torn end, as a power cut leaves. The check of [stewards-26](stewards-26.md) found the lock in the log. The steward then went on without it, and did not sit the block out.

**Cause.** CometBFT mends a torn end by writing the file anew, from its beginning up to the first flaw. That comes after our check. By reading, a second power cut during that copy could do the same on a sound disk.

**Fix.** Before consensus starts, the steward cuts the torn end off by shortening the file. CometBFT then has nothing to mend.

**Cost.** No copy of the torn log is kept.

**Test.** `TestATornEndCostsNoLockThoughAnOldPartOfTheLogIsDamaged` in `internal/steward/comet`.
