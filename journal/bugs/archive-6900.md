# archive-6900: `move` published what was pruned or deleted

Status: fixed.

**Found by.** An independent test on real processes.

**How it showed.** The bytes of a revision between a secret and its order were lost. `move` wrote the secret and stopped, so strangers read it as the newest. `--publish-incomplete` then passed over the prune too, which repeats those bytes.

**Cause.** An import did not look at what later revisions do to the one that it writes.

**Fix.** A hidden revision waits until all up to its order can be had, and a lost proof holds back its whole block. An order that is passed over rides, void, on the other copies. If no kept revision can be had, the pruned ones are left out. See [the options](../export.md#an-import-looks-ahead), and [what is left](archive-6906.md).

**Cost.** The revisions up to a standing order, and their chunks, are fetched twice.

**Test.** `TestAnImportShowsNothingThatALaterOrderHides`, `TestAHiddenRevisionWaitsForTheChunksAndProofsUpToItsOrder` and `TestAStandbySaysWhenItShowsWhatALostOrderHides` in `client`.
