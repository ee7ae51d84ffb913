# repair-3: One lost file of the log cost the revisions in all files that shared its charter

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** One file with 32 revisions was emptied. None of the 368 in the other files was served, and upkeep deleted their bytes.

**Cause.** A charter is in the log once. The loss led to a rebuild, which deleted the index that had the second copy, and then dropped every row that used the charter.

**Fix.** Before the old index is deleted, the charters and anchors that only it has are written to the log, and so is the fact of the loss. If the index is gone too, the revisions are set aside, and come back by themselves once any proof brings their charter.

**Cost.** A rebuild reads the last file twice.

**Test.** `TestAnEmptiedSegmentCostsOnlyTheRevisionsThatWereInIt` and `TestRevisionsWhoseCharterIsLostWithTheIndexWaitForIt` in `internal/storage/store`.
