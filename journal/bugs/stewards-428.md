# stewards-428: `reseed -o` took a change of stewards out of the file that it replaced

Status: fixed. Listed as `leads/3`.

**Found by.** An independent test of open leads.

**How it showed.** The peers had missed a change, and the stewards were down. `reseed` exited with 0, and the published genesis named a retired steward again.

**Cause.** It compared only the network's id with the file.

**Fix.** The home first learns the file's changes, by the rule that guards its own genesis. So a file that contradicts it is refused too.

**Cost.** None.

**Test.** `TestNoCommandTakesSeedsOrAChangeOfStewardsOutOfAGenesis` in `e2e/outside`, with `-long`.
