# repair-9: An owner could save any amount beyond its quota by marking each write as an order to prune

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A member voted for 199 MiB of a collection whose quota was 2 MiB, and a hundred such revisions were saved.

**Cause.** Each order was credited with the same old revision, since nothing is pruned until one is published.

**Fix.** An order may be no larger than the block's newest revision, and must free as much as it and the block's other pending proposals add. So that one with too few votes can be tried again, three tries pass unpaid if the order keeps at most one revision. A block can thus never grow beyond a few times its weight. The rule is `Store.MakesRoom`, which full disks use too.

**Cost.** After three half-voted orders on one block, an owner at its quota must wait before it tries again (store-7).

**Test.** `TestOrdersToPruneThatAreNeverPublishedStopAtTheQuota`, `TestOrdersToPruneOneRevisionDoNotSaveAHundredBeyondTheQuota`, `TestWhatMakesRoomCannotBeUsedToTakeIt` and `TestAnOrderThatGotTooFewVotesCanBeTriedAgainAtTheQuota` in `internal/protocol/peer/quota`.
