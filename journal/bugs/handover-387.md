# handover-387: Short outages in turn ended in a false write-off

Status: fixed.

**Found by.** An independent test of writes and handovers. Listed as `commit/7`.

**How it showed.** Members were restarted in turn, so that three were always away. The gap was written off, though every member had been back with its store.

**Cause.** Each attempt at a handover began with nobody merged, so a gap healed only if t old members ran at once. A member that had found everything passed on the proofs, but not the fact.

**Fix.** A member notes in its store whom it has merged of each missing term, and counts them in later attempts and terms, unless its store has lost or dropped anything since. It is also whole once it has merged more than f members that were whole in a term with the same gap. Neither needs a new message.

**Cost.** A note of some 40 bytes for each missing term. Partial searches of different members do not add up: a gap heals only if more than f members each meet t old members while they are seated.

**Test.** `TestAGapHealsThoughItsMembersNeverRunAtOnce` and `TestMembersThatHaveFilledAGapPassThatOn` in `internal/protocol/peer/cohort`.
