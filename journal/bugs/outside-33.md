# outside-33: Honest proofs turned unanchored for minutes when stewards were replaced in quick turn

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** With the public timers, two of four stewards were replaced a minute apart, as the operator's guide says. Saved revisions were then reported as `unanchored`, and the verdict was still `degraded` three minutes later.

**Cause.** Holders looked for bridges only about every ten minutes, and waited as long again after a steward had failed to answer. Nothing told them of a change of stewards.

**Fix.** Once the stewards have changed, a holder looks for bridges whenever its seats change, which every change of stewards brings about. After a failure it waits a tenth as long. A holder that is switched off through several changes still has unanchored proofs until it has started and fetched its bridges.

**Cost.** After the first change of stewards, each change of a seat costs a look at the epochs that the store's proofs rest on.

**Test.** `TestProofsStayAnchoredWhenStewardsAreReplacedInQuickTurn` in `e2e/outside`.
