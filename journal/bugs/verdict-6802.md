# verdict-6802: The verdict's advice split the stewards' vote

Status: fixed.

**Found by.** A test in Chromium, on real processes.

**How it showed.** Three stewards' operators who each typed the `acknowledge` that they were shown made three motions, and none was carried. For dead stewards there was no advice at all.

**Cause.** It printed the present epoch, which moves on.

**Fix.** It prints the epoch of the latest write-off, and says to join a vote that is open already, since more write-offs may come meanwhile. It also says to start stewards that have stopped.

**Cost.** That vote does not cover a revision whose loss was confirmed after the last write-off.

**Test.** `TestVotersWhoLookAtDifferentTimesAreAdvisedTheSameMotion` and `TestDeadStewardsAreToBeStarted` in `survey`.
