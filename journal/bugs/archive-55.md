# archive-55: A gap in the list of folders was erased by a write whose outcome was unknown

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A term was written off between a writer's read of the list and its write, and the write was saved without the writer hearing so. The list was then fresh, though names may have been lost.

**Cause.** The fix of [archive-43](archive-43.md) relied on the writer to leave a mark afterwards. One that timed out, was killed or could write no supplement left none.

**Fix.** A reader sees from the proof itself that a volume was written across a gap, and reports that. The next writer keeps the mark.

**Cost.** `--mend-list` writes such a volume twice. A list that an earlier release has mended shows its gap again, if it has not been written since.

**Test.** `TestAGapIsNotErasedByAWriteOfTheListWhoseOutcomeIsUnknown` in `archive`.
