# archive-520: In an outage, `put` called sound input bad

Status: fixed.

**Found by.** Runs of `TestTwoShortAbsencesExcuseNoStaleRead` on crowded cores, after it had failed in CI.

**How it showed.** In 3 of 11 runs that shared seven cores, a `put` over a block exited with 2, or got 409 from the gateway, and asked for `--replace`. A script does not try such a write again.

**Cause.** The members had the proof of the block's newest revision, but all who held its bytes were asleep, and the list of folders had a gap. So nobody could say whether the name held a folder. That was reported as if it did. `add` reported it as if the name held a block.

**Fix.** If the revision cannot be read and the list is in any doubt, both are refused: exit 4, or 503. The message names `--replace`, for a revision that is lost for good.

**Cost.** None. Nothing was written before either.

**Test.** `TestAWriteThatCannotFindOutWhatItReplacesIsRefused` in `archive`.
