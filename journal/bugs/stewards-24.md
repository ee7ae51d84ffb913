# stewards-24: A restored steward and a liar can decide a block again, if neither an honest steward nor most peers can show it

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Three stewards of four decided a block while the fourth was cut off. Then one of the three was cut off, one lost its folder, and one pretended to have decided nothing. The last two agreed on another block with the fourth. The test has no peers. With peers, it also takes that over half of the live ones have never seen an epoch of the first block, or that the steward came back from a backup. A steward that has lost only its lock is in the same case if all the stewards start together, as after a power cut.

**Cause.** Nothing that the restored steward can reach shows what it has forgotten. With the liar, that is two bad stewards of four.

**Fix.** Only a quorum of the other stewards ends the wait of one that has forgotten its votes, and it then sits out the block after the last that it was shown. The peers' word no longer counts, and nor does starting all the stewards together. [The rule](../one-history.md#whose-answers-a-steward-waits-for) has the options that lost.

**Cost.** In a council of four, one dead steward and one lost disk stop writes until the dead one returns or an operator gives `--without`, which is that operator's word that it decided nothing more. Seven go on.
A backup that nobody who answers can contradict still passes for a crash, and counts as a bad steward.

**Test.** `TestARestoredStewardAndALiarDoNotDecideAgainWhatTheThirdNeverSaw` and `TestAForgetfulStewardSitsOutTheBlockAfterTheLastThatItIsShown` in `internal/steward/comet`, and `TestARestoredStewardVotesWithoutAnotherOnlyOnItsOperatorsWord` in `internal/steward`.
