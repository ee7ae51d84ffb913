# outside-14: A gap that healed left the list of folders with a gap for good

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** In the check from outside, two members lost their stores just as two others stopped. The two came back, the gap healed and the verdict was `ok`. But a folder had been added meanwhile, and from then on `ls` said that folders might be missing.

**Cause.** The mark that [archive-8](archive-8.md) brought was written whatever the gap's state, and only `--mend-list` took it out.

**Fix.** A volume is not written while its gap is open, so the name goes to a supplement. A mark that follows a name there does not count once that block's cohort confirms that it has no gap, open or written off.

**Cost.** One more read for each supplement that has such a mark. An older program still reports the gap.

**Test.** `TestAGapThatHealsLeavesNoMarkOnTheList` in `archive`.
