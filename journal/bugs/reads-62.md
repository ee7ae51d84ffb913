# reads-62: A home that had read an order to prune could still read what it had pruned

Status: fixed. It is what [reads-61](reads-61.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** As in reads-61, but from another home, which had got the order by `get` and `log`.

**Cause.** Only the client that gave the order noted how far it had pruned.

**Fix.** So does a client that returns an order from a read or a log.

**Cost.** One more floor, and one more sync, when a home first sees an order.

**Test.** `TestAClientDoesNotReadWhatItHasPrunedFromMembersThatMissedThat` in `client`.
