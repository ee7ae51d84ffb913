# repair-95: At a spent quota, lost races can hold up a prune that keeps several revisions

Status: open. The fix for [repair-20](repair-20.md) made it last, and no fix has been built.

**How it showed.** In a test. Each of a block's ten revisions had won a race, and an order dropped two of them. It freed more than it added, but was refused, and passed when it was tried again a minute later.

**Cause.** An order must also pay for the block's pending proposals that it keeps ([repair-9](repair-9.md)). Superseded ones are among those, and no longer expire after ten minutes.

**Fix.** None yet. To leave them all out would let an owner supersede its unpublished orders, and be credited with the same old revision again and again. Only earlier orders need count, but the index does not say which proposals those are, and to read them all would let a stranger's request cause a thousand reads. A flag in the index would do, which is a new format.

**Cost.** None.

**Test.** `TestLostRacesDoNotHoldUpAPruneThatFreesMoreThanItAdds` in `internal/protocol/quota`, marked as expected to fail. `TestAPruneAmidLostRacesPassesAfterAMinute` shows the way out.

**Meanwhile.** If `prune` is refused while your quota is spent, run it again after the time that the error names, or keep only the newest revision.
