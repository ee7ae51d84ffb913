# archive-202: After an old write-off, a gap that healed left its mark on the list of folders

Status: fixed.

**Found by.** An attack on the fix of [reads-50](reads-50.md), on the real programs.

**How it showed.** A cohort had once been written off, and the owner had mended the list. Later it was paused for 12 s during an `add`, and that gap healed. From then on `ls` said that folders might be missing. That broke P33.

**Cause.** The mark that such an `add` leaves was dropped only if the cohort had never lost a term.

**Fix.** It is also dropped if it follows a mending that no gap hides.

**Cost.** None.

**Test.** `TestAGapThatHealsLeavesNoMarkOnAListThatWasMendedBefore` in `archive`.
