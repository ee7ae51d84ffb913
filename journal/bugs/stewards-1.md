# stewards-1: One lying steward could halt an honest one for good

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A steward showed two of the others evidence against itself that was about to expire. The third halted, and panicked at each restart. A restored steward never caught up while another voted twice.

**Cause.** Blocks could carry CometBFT's evidence. A steward takes evidence that it holds already without a check, and one that lacks it finds it expired, or lacks the header that it names. So honest stewards differed on whether a block was valid.

**Fix.** No block may carry evidence, and evidence that a steward is sent is dropped unread. Nobody was ever punished by it.

**Cost.** The ledger's rules rise to version 4, and its snapshots to version 6, for this and the other changes to the ledger. A steward refuses a network of older rules before it touches its folder.

**Test.** `TestOneStewardCannotHaltAnotherWithOldEvidence` and `TestAStewardCanBeRestoredWhileAnotherVotesTwice` in `internal/steward/comet`.
