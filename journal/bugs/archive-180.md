# archive-180: A second `move` exited with 0 and left out the newest write, if the block had been pruned in the old network

Status: fixed.

**Found by.** A trial of folders and moves, on the real programs.

**How it showed.** A flag had been on, off, on and off, and was moved. In the old network it was then put on again, and pruned to that write. The next `move` exited with 0, and the new network went on serving "off" as fresh. A deletion was lost in the same way. The same happened with no write between the runs, if the first reached only members that had missed the last write. With content that did not repeat, the second run reported a conflict that there was not.
A test then showed a sibling. A run that was shown fewer revisions than the one before could write an older revision above the newest that had been moved.

**Cause.** A move matched old revisions to the new log by their content alone. The late write was matched to an earlier copy of its content, and the last copy, which matched nothing, was taken for the owner's own later write. Nothing showed whether a copy that matched nothing was older or newer than those that were listed.

**Fix.** The id of each write of a move now has the number of the old revision that it copies, and a seal that binds it to the old network. It replaces the marks of [reads-5](reads-5.md). A copy stands only for the revision with its number and content. One whose revision is no longer listed is put in order by its number, and if it is the newest, the block ends on it.
A write without a seal is the owner's or an earlier release's, and is still matched by content. But if the block ends on something other than the old network's newest, only a sealed copy of that newest lets the move succeed. Copies that follow the owner's write no longer let a later run write something newer over it; the random histories found that at seed 284. It also refuses where the numbers do not show the order: for two sides of a fork, or for two revisions of one term whose numbers are too large for the id. That takes a term above four million, or a seq of over 25 days in microseconds.

**Cost.** The ids have a new form, and no release had written the old one. `move` exits with 4 for a block that an earlier release moved, or whose newest content the owner put by hand, if the new or the old network has had something else since. It writes nothing there.

**Test.** `TestASecondMoveBringsOverAWriteThatWasFollowedByAPrune`, `TestAMoveThatIsShownLessDoesNotRollBack`, `TestAMoveThatWasShownLessDoesNotLetTheNextUndoTheOwnersPut` and `TestAMovesMarkNeverPutsTwoRevisionsInTheWrongOrder` in `client`. `TestAMoveIsNotMisledByContentThatRepeats` runs random histories of two texts and deletions, and found this at its seeds 26, 41, 66 and 71. In the random histories an earlier release's move now writes no marks, as that of `b1b6fac` did not.

**Since then.** An import has [taken the place of that mechanism](../export.md), and never writes over the owner without being told to. The tests above that served it are gone, and `TestAMoveThatSucceedsLeavesNothingBehindAndUndoesNothing` in `client` checks the promise after every run.
