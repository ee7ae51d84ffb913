# stewards-980: A raise of the level cannot be put off in the last epoch before the named one

Status: open for the raise to level 6, and fixed for later ones.

**Found by.** The first test of N2. It was then shown on the real programs.

**How it showed.** At epoch 115 the stewards voted for level 6 from epoch 116. Two seconds later `status` showed epoch 115 and level 6, and a vote for a later epoch exited with 2. N2 allows that vote until the named epoch, which on an idle network may be long in coming.

**Cause.** The ledger rises at the start of the first block that could issue the named epoch, whether or not it does. The rise to level 5 hides that, since it renews the charters, and so issues the epoch at once.

**Fix.** From level 7 the block that rises always issues an epoch, so the named epoch has come whenever the vote is refused.
The raise from 5 to 6 is a released rule, by which stewards replay old blocks, so it stays as it was. There the stewards ask for the epoch a few blocks later, if the network has a peer.

**Cost.** One epoch.

**Test.** `TestARaiseCanBePutOffInTheEpochBeforeTheNamedOne` in `internal/protocol/steward/ledger` is marked as expected to fail, and `TestTheRiseToLevel7ComesWithTheNamedEpoch` shows the fix.
