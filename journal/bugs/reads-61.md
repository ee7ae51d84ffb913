# reads-61: A home that had pruned a revision could read it again from members that had missed the order

Status: fixed, and amended by [reads-62](reads-62.md). It is what [reads-60](reads-60.md) had left.

**Found by.** A trial of the promises, on the real programs.

**How it showed.** Two members were down during a `prune`. Then they were back, and the other five were down. `get --revision` from the home that had pruned returned the revision, with exit code 0.

**Cause.** Nobody within reach had the order, and the home kept only the order's own revision as its floor, not how far it had pruned.

**Fix.** A client notes how far it has pruned a block, as the floor of an id that no block has, and calls any revision below that absent. The file of floors keeps its format.

A reader that has never seen the order still gets the copy in this case, and no fix of that is possible. It hears just the same as if the five had died and nothing had been pruned, and then it must be served. Since [reads-365](reads-365.md) it is served with a caveat.

**Cost.** One more floor, and one more sync, for each block that a home prunes.

**Test.** `TestAClientDoesNotReadWhatItHasPrunedFromMembersThatMissedThat` in `client`.
