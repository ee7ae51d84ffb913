# stewards-358: Founders that are wiped one at a time take a second history from one another

Status: open. It is what [stewards-355](stewards-355.md) has left, and `df229703` has it too.

**Found by.** An independent test of that fix, on the real programs.

**How it showed.** Four founders came back from backups older than a council of seven, and ran alone. They were then wiped and started in turn. In 3 runs of 3 the ledger stood still. The three intact stewards kept the true ledger.
With all four stopped first, 3 runs of 4 went on. In the other no block came in 35 s, and we do not know why.

**Cause.** A founder that is not yet wiped counts only as overtaken, so it still shows its commit, checkpoint and blocks. One with an empty disk has nothing to hold those against.

**Fix.** None yet. A founder that an intact steward's commit contradicts could count itself as forked, and give out nothing. That was not tried.

**Cost.** None.

**Test.** None yet.

**Meanwhile.** Stop every steward that has the second history before starting any.
