# archive-768: An `add` under a free name overlooked two kinds of rival

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** It exited with 0 though another writer had meanwhile added and deleted the name, or had saved an empty block over its tombstone. That broke P43.

**Cause.** Any tombstone met its condition. And an empty block has a tombstone's content, so it passed for an order to prune.

**Fix.** The condition names the tombstone that was read, or asks for no revision at all. Only a live base can be repeated by an order to prune.

**Cost.** Only an unbroken chain of orders that repeat the tombstone, such as a sweep writes, is no conflict. In a gap any tombstone still meets the condition, since a read may not show which is left.

**Test.** `TestAnAddUnderAFreeNameOverlooksNoRival` in `archive`.
