# verdict-5: Once over 256 revisions had been out of reach, the verdict was `damaged` for ever

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Every member had every byte again, and six still reported "more of this kind than can be listed".

**Cause.** Nothing resolved the entry that counts the losses for which the book has no room, and it could not be filed or acknowledged.

**Fix.** The entry is open only while the latest sweep of some seat has met a loss that found no room. Such losses are named and filed as the earlier ones make way ([repair-16](repair-16.md)), so an acknowledgement covers them.

**Cost.** None.

**Test.** `TestNoLossIsLeftOpenOnceEveryRevisionIsBack` in `internal/protocol/peer/repair`, and `TestANetworkIsNotDamagedOnceEveryLostRevisionIsBack` in `e2e`.
