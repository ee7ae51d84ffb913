# stewards-560: With four stewards, one dead and one restored stop writes until the dead one returns or `--without` is given

Status: a limit of [the threat model](../../docs/design.md#threat-model). Listed as `stewards-23`.

**Found by.** It is what [stewards-23](stewards-23.md) had left, and had no test.

**How it showed.** Three stewards run, and agree on no block. That goes against P69.

**Cause.** The restored steward sits out the block on which it may have voted, and the other two are no quorum.

**Fix.** None can exist for four. Let A be restored and D silent, while B and C answer. In one run D is dead, and nothing was decided. In the other D is only cut off, and has decided a block with the votes of A and of C, who lies and has shown B none of them.
A gets the same messages in both. If it votes in the first, it votes in the second, where the block is then decided twice. Seven stewards go on.
The peers cannot tell the runs apart either: in the second, only D and the liar know of the decision. A forgetful steward, a silent one and a possible liar are more than four can bear.

**Cost.** None.

**Test.** `TestFourStewardsGoOnWhenOneIsRestoredWhileAnotherIsDead` in `internal/steward/comet`.
