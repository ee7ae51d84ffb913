# faults-4: A member that missed writes but kept its seat lacked them for ten minutes

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With the public timers, a peer that was paused for 30 s still lacked copies three minutes after it woke, and the network was `degraded`.

**Cause.** A seat was compared only when its turn came, or when a neighbour's turn happened to show it to be behind. Nothing followed from a pause or a full line.

**Fix.** A member cannot always know that it has missed something, but its neighbours know that there were writes. So after a seat has changed, each member compares it with every neighbour, one every 15 s, and tries a silent one again for a whole period. A neighbour that is behind sees so and pulls. A member whose term is open again goes round in the same way. Hints are kept for each neighbour, so a liar cannot crowd out the others. A longer partition is [repair-173](repair-173.md).

**Cost.** A seat that is being written is compared every 15 s, and up to six more times afterwards. An idle seat makes no more calls than before.

**Test.** `TestWithThePublicTimersAPeerThatWasBrieflySilentCatchesUp` in `e2e/outside`, and `TestAMemberThatHasMissedWritesCatchesUpBeforeItsTurn` in `internal/protocol/peer/repair`.
