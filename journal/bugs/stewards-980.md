# stewards-980: A raise of the level cannot be put off in the last epoch before the named one

Status: open.

**Found by.** The first test of N2. It was then shown on the real programs.

**How it showed.** At epoch 115 the stewards voted for level 6 from epoch 116. Two seconds later `status` showed epoch 115 and level 6, and a vote for a later epoch exited with 2. N2 allows that vote until the named epoch, which on an idle network may be long in coming.

**Cause.** The ledger rises at the start of the first block that could issue the named epoch, whether or not it does. The rise to level 5 hides that, since it renews the charters, and so issues the epoch at once.

**Fix.** None has been tried. The block that rises could always issue an epoch. That changes a rule of the ledger, on which stewards of adjacent releases must agree, so it takes a new [level](../../docs/upgrading.md).

**Cost.** None.

**Test.** `TestARaiseCanBePutOffInTheEpochBeforeTheNamedOne` in `internal/protocol/ledger`, which is marked as expected to fail.
