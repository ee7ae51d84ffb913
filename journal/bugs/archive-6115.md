# archive-6115: a `gc` whose clock was ahead never erased a block that kept getting orders

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A key was overwritten every 3 s, beside a `gc` that was 20 s ahead. Nothing was freed, and it exited with 0.

**Cause.** The sweep asked for all that was due by its own clock at once, and members refused the whole.

**Fix.** After such a refusal it asks the members, by halves, how far the orders are due, and erases that.

**Cost.** A few permits for each such block.

**Tests.** `TestASweepWhoseClockIsAheadErasesWhatIsDue`.
