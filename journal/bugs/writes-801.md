# writes-801: After a change of stewards, an idle gateway called an unanchored proof anchored

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** Three stewards of four were replaced while a gateway was idle. Its first `?proof` of a cached block had `Lanternpost-Anchored: true`, and `verify` called that proof unanchored. That breaks P83.

**Cause.** The read judged the cached proof by the old stewards. It then learned of the new ones, but kept the verdict.

**Fix.** A read begins again if stewards that it has learned of give any of its proofs another verdict. It then fetches a member's proof, which has the bridges. A client that has yet to hear of a change still judges by the stewards that it knows.

**Cost.** One more read, at most once for each change of stewards.

**Test.** `TestAReadThatLearnsOfNewStewardsJudgesItsProofByThem` in `internal/protocol/client/quorum`.
