# archive-6201: `move` hid a revision that a prune had kept

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A write was in the old log twice, and the prune kept it by its later number. The new network hid it, and `gc` erased it.

**Cause.** Only the first of the two was copied, and the order was translated by that one's number, so it reached one write further.

**Fix.** An order is translated by the last number of each write. The first one's copy still counts once the old network has erased that. Two revisions are one write only if their orders are the same too, since a cancel that followed its finisher's empty copy was dropped.

**Cost.** None.

**Test.** `TestAPruneKeepsAWriteThatIsInTheOldLogTwice` and `TestAnImportKeepsACancelThatFollowsItsOwnEmptyCopy` in `client`.
