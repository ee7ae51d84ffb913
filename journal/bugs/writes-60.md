# writes-60: Two liars who kept moving could cut every round of a write short

Status: fixed.

**Found by.** A test of the fix of [reads-40](reads-40.md). Who made that test was not recorded.

**How it showed.** In a test of [reads-40](reads-40.md), which had brought it. All five honest members answered, two of them from 300 ms away. In each round one near liar spoke of a later term, and when it was asked for that, gave a new address at which the other liar answered. The write ran out of time.

**Cause.** A round ends when a member is found elsewhere. In one search each liar has one voice, so that happens only a few times. But that fix began a new search after every failed attempt, also after one that had ended in this way.

**Fix.** A write does not begin a new search if its route has changed during the attempt. It tries that route first.

**Cost.** A write that has two wrong addresses may find the second one attempt later.

**Test.** `TestLiarsWhoKeepMovingCannotCutEveryRoundShort` in `internal/protocol/client/quorum`.
