# stewards-28: A steward crashed if it could not list or rotate CometBFT's log

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A steward whose folder `consensus/data/cs.wal` could not be read for five seconds ended with a panic. So would one whose disk filled just as that log began a new file.

**Cause.** CometBFT checks the size of its log on a goroutine of its own, which panics at any error, and which nobody can recover.

**Fix.** The steward turns those checks off, and makes them itself. An error now halts consensus, and is logged and dealt with like any other failure of the disk.
At first it turned them off only after the replay of the log, which on a slow disk outlasts the five seconds until the first check. It now opens the log itself, with the checks off. Only a log that CometBFT finds damaged and opens anew has them on during its second replay.

**Cost.** CometBFT offers no way to its log, so the steward reads and sets one private field by reflection. Every test of consensus fails if a later version renames it.

**Test.** `TestAStewardThatCannotListItsLogSaysSoAndDoesNotCrash`, `TestCometBFTMakesNoCheckOfItsLogDuringAReplay` and `TestAStewardKeepsItsLockWhenItsLogIsRotated` in `internal/steward/comet`.
