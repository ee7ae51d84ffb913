# repair-15: A peer at its limit refused the orders to prune that would have emptied it

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A full store could neither vote for an order to prune 142 revisions nor take its bare proof. Once it was full of proofs too, it refused an empty order.

**Cause.** An order had no more room than any write, and repeats the newest content. A bare proof also picked up a twin's bytes, and was then refused for them.

**Fix.** What makes room, by the rule of repair-9, may use the store's reserve and pass `--max-disk`, while the disk itself has half a segment to spare. So may the bare proof of any order that prunes more, and the proof of anything that the member has voted for. A proof is kept alone when a twin's bytes do not fit.

**Cost.** Orders can take a store up to 64 MiB past `--max-disk`, until compaction has freed what they drop.

**Test.** `TestAFullStoreTakesTheOrderThatWouldEmptyIt` and `TestAStoreThatIsFullOfProofsTooStillTakesADeleteThatPrunes` in `internal/storage/store`.
