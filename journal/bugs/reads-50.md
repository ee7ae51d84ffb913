# reads-50: A log was called whole though a gap had taken older revisions

Status: fixed.

**Found by.** Two trials on the real programs, one of the core and one of the promises.

**How it showed.** A block had three saved revisions. Its members were paused, and it was written once more in an incomplete term. `log` then listed one revision with no caveat, `?log&strict` passed as fresh, and the preview of a prune said that nothing would go. The same held after a write-off. If an old revision was left, `?log` said both `gap` and fresh.

**Cause.** Only the listed revisions that a gap hides carried it, so it vanished when none was listed. The list was fresh whenever its newest revision was.

**Fix.** `Client.Log` judges the list itself. It has a gap whenever the charter has one, unless an order in it keeps only revisions from after that gap. Every item then has `ListGap`, the first is not fresh, and it is not settled while the lost terms are looked for. The commands, the gateway, the dashboard, the supplements of the list of folders and the search for a chunk go by that. A write still ends a block's gap for reads, conditional writes and prunes.

**Cost.** After a write-off, the log of every block in that cohort says `gap`, and `?log&strict` is refused, until the block is pruned to a later revision. That includes blocks that were first written afterwards, since nobody can tell them apart. While a gap is open, a move does not resume a block in that cohort that has been written since, and a `put` that cannot tell what it replaced tries for about a second longer.

**Test.** `TestALogHasAGapUntilAnOrderHasPrunedAllFromBeforeIt` in `client`, `TestALogKeepsItsGapWhenTheBlockIsWrittenAgain` in `e2e/outside`, `TestAHistoryWithAGapSaysSo` in the dashboard, and `TestASupplementThatLostAllItsOlderRevisionsHasAGap` and `TestAChunkThatWasLostAndWrittenOverIsMissingWithAGap` in `archive`.
