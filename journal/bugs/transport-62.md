# transport-62: Readers of a busy block threw away what they had, and so kept its cohort busy

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Most runs of `TestReadsAtHomeRarelyMiss` missed three reads or fewer, but one in three missed 20 to 47, where 58 may.

**Cause.** The refused reads were all of the busiest block, in a burst 42 to 48 s into the run that asks for about all that the lines carry. Evictions and most repair come later, and no ceiling was too low: every peer sent at its full rate. A reader gave up a source after four refusals, and so ended its round with a few pieces missing. The block is rewritten every second or two, so the next round found a newer revision and began again. Reads that missed had received up to four times the block. That waste made more refusals, so a run that once tipped over stayed so for ten seconds.

**Fix.** A reader that has a piece of a proven revision which more than f members hold lets each busy source refuse twelve more times. Such a source is asked only after all others, so a liar gains nothing while another will serve. In `home`, a read that takes over 4 s now receives about 20 pieces, where it received 29 in a run that tipped over. Five runs with the seed of the test missed 0, 1, 2, 2 and 7 reads, where runs before the fix missed up to 40.

**Cost.** If all the sources of a piece stay busy, a round ends about five seconds later, and asks each of them again every 0.4 s until then.

**Test.** `TestAReaderFinishesTheRevisionThatItHasMostOfThoughItsCohortIsBusy` in `internal/protocol/client/quorum`, and `TestASourceThatIsAlwaysBusyHoldsUpAFetchThatInsistsOnlyIfThereIsNoOther` in `internal/protocol/common/gather`.
