# stewards-27: A restored steward could vote on a block that it had been shown was decided

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A steward that lagged by one block answered a restored one first, and the next answer, with the newer block, changed nothing. Nor did a steward sit out a decided block that held its own precommit, if its backup ended at the prevote.

**Cause.** Each answer was compared with the record as the answers before it had left it, and a block counted only if it was above the record's height.

**Fix.** All answers are compared with the record as it was, and the highest counts. A decided block also counts if it holds a vote of the steward's that is later than the record.

**Cost.** None.

**Test.** `TestAStewardSitsOutTheLastBlockThatAnyoneShowsIt` in `internal/steward/comet`.
