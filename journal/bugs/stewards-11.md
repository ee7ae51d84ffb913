# stewards-11: Bad peers that kept saying that they were stopping froze the seats

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Two members took turns to be away, and nobody in their cohort left, rotated or was relieved. With half of all peers dead, one peer that came and went kept the dead seated for good.

**Cause.** Every voluntary change waited until all members were live. And the grace of an outage began afresh each time that the count of silent peers crossed a half.

**Fix.** Leavers, full members, splits and merges need a ready cohort with t live members and none to replace. A tenure waits for all to be live for a thirty-second of its length at most. No change of phase puts off the longest silent peer by more than one outage's grace, counted from when a cohort could last be formed.

**Cost.** A member may now leave while others are silent, as long as more than f live ones have had time to copy the bytes. With half of the peers dead, one liar can still make the ledger wait a day, as one more dead peer would.

**Test.** `TestTwoMembersCannotFreezeTheirCohortsSeats`, `TestOnePeerCannotKeepTheDeadSeatedForEver` and `TestTwoMembersThatTakeTurnsToBeAwayKeepNobodySeatedBeyondItsTenure` in `internal/protocol/steward/ledger`. The first form of the fix rotated only the newest member when tenures were very short, which `TestEveryMemberRotatesThoughTenuresAreShorterThanAHandover` shows.
