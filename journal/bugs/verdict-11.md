# verdict-11: A power cut within a second of an unanchored acceptance lost its report for good

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** All seven members held and served an unanchored revision, and nobody reported it. Forks and clashes could be lost in the same way.

**Cause.** The proof was synced before the reply, the book of findings only once a second, and only a new proof was reported.

**Fix.** After each start a paced job goes through the index, and reports the forks and unanchored proofs that the book lacks. It goes on doing so while some have found no room. The store cannot show a clash afterwards, so the book is saved at once when one is found, before the copy is acknowledged.

**Cost.** One pass over the index after each start.

**Test.** `TestAnUnanchoredAcceptanceIsReportedThoughThePowerFailsJustAfter` in `e2e`, and `TestForksAndUnanchoredProofsAreReportedAgainIfTheBookIsLost` in `internal/protocol/peer/repair`.
