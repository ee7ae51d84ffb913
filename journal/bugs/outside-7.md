# outside-7: `findings` reported clashes that never happened

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** After a write-off in which nothing was lost, a stand-in that copied a cohort for a second time reported that revisions had come back.

**Cause.** A revision that arrived after the member's own vote was taken for one that the cohort had lacked. The member may have released it since, or lost its proof to damage.

**Fix.** Before it drops any copy, a peer notes the cohort and the term in its store. Its vote in an earlier term then shows nothing. Nor is a proof a clash if the peer has reported its own copy damaged.

**Cost.** A voter that has released its copies can report a true clash with an unconditional write only once it has taken over again (writes-6).

**Test.** `TestAStandInThatCopiesACohortTwiceReportsNoClash` in `e2e/outside`, and `TestACopyThatAVoterGetsForASecondTimeIsNoClash` in `internal/protocol/peer/repair`.
