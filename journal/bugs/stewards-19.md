# stewards-19: A network founded as in the README had no seeds

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** With the stewards down, a new reader's `where`, `status` and `restore` exited with 4, though the README says that they work.

**Cause.** No peer exists when the genesis is made, so it names only stewards. The README's steps never added any, and a reader with no address that answers can find nobody.

**Fix.** The steps now run `reseed` once peers have joined, and publish that file.

**Cost.** One more command at the founding.

**Test.** `TestANetworkFoundedAsInTheGuideServesNewReadersWithoutItsStewards` in `cmd/lanternpost`.
