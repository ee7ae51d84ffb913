# sim-14: One liar that trickled its proofs kept a newcomer from opening its term

Status: fixed.

**Found by.** The simulator's [contests](../contests.md).

**How it showed.** In the contest with seed 21002181, a new member was not ready after a minute, though six honest old members answered it. One liar was sending it a batch of proofs as slowly as the transport allows, which can take nine minutes.

**Cause.** In a handover, the other sources leave a proof to the one that was asked for it, until that request times out. A timeout stands still while bytes move.

**Fix.** Such a claim also ends after ten seconds by the clock. The source then counts as slow, and nobody waits for it again. [repair-51](repair-51.md) and [repair-52](repair-52.md) refine this for slow lines and paced handovers.

**Cost.** A newcomer on a slow line may fetch the last of its proofs from several sources.

**Test.** `TestASourceThatTricklesItsProofsHoldsUpAHandoverOnlyBriefly` in `internal/protocol/peer/repair`.
