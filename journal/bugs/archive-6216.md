# archive-6216: A resumed `restore` forgot the top's permissions and time

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After an interruption and a second run, the top had today's time and other permissions.

**Cause.** The run that finished did not know that the first had made the target.

**Fix.** The marker says so, and is made as soon as the target is.

**Cost.** None.

**Test.** `TestATargetThatAnEarlierRunMadeGetsTheTopsAttributes` in `archive`.
