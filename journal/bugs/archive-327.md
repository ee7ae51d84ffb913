# archive-327: `move` called sound revisions unanchored

Status: fixed.

**Found by.** An independent test of upgrades. Listed as `upgrade/3`.

**How it showed.** A new term began between a write and its stamp, and the stewards were lost. `move` called the revision unanchored, and left its block behind.

**Cause.** The salvage took the newest term for the horizon.

**Fix.** It asks the members for the block's horizon, and `horizon.Date` weighs their word. If too few remember one, the revision is named as having no stamp, and still needs `--accept-unanchored`.

**Cost.** One query to each member for each block that has such a revision.

**Test.** `TestASalvageDatesARevisionByWhatTheMembersLastHeard` in `survey`.
