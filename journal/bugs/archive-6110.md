# archive-6110: `cancel` said that nothing was written, and took effect

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** While the peers were paused it exited with 4, and the block came back later.

**Cause.** It took any failure of its first write for a lack of room, tried a second, and returned only that one's error.

**Fix.** The second write is tried only if there was no room or the content cannot be used, and an unknown outcome of the first is kept. A cancel that finds no order first finishes any delete that has begun.

**Cost.** Two round trips for a cancel with nothing to do.

**Tests.** `TestACancelThatMayHaveBeenSavedSaysSo`.
