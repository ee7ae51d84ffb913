# stewards-13: A retired steward counted among those who vouch for a checkpoint

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** A steward that started with the old council in mind took a forged ledger on the word of one retired steward and one serving liar.

**Cause.** It polled the council that it knew, learned of the succession from the replies, and then counted all the replies against the new council's numbers.

**Fix.** Only the replies of those who serve after the poll count, for a checkpoint and for the quorum.

**Cost.** None.

**Test.** `TestARetiredStewardVouchesForNoCheckpoint` in `internal/steward/comet`.
