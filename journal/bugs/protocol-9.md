# protocol-9: One liar could block reads of a block after an interrupted write

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The liar put together the proof of a write that had been cut short, and showed it without the bytes. Strict reads were refused, and one log raised a floor above all that the cohort served, though six honest members had the bytes.

**Cause.** Those members needed only the proof. But a read handed proofs on only after it had succeeded, and a log never did.

**Fix.** A read that has a proof and not its bytes sends the proof to the members that lack it, before it concludes. A log, and a read of a proof alone, do the same for a newest revision that no more than f members have shown.

**Cost.** Such a call takes one more round trip, or half a second if over f members are silent.

**Test.** `TestOneLiarWithTheProofOfAnInterruptedWriteCannotStopStrictReads`, `TestOneLiarWithTheProofOfAnInterruptedFirstWriteCannotStopAllReads` and `TestOneLiarsLogCannotRaiseAFloorBeyondAllThatTheCohortServes` in `internal/protocol/client/quorum`.
