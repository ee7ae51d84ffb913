# stewards-349: `nominate` counted on a newcomer that would not vote

Status: fixed.

**Found by.** An independent test of the council, on the real programs. Listed as `council/3`.

**How it showed.** With one steward of four dead, a fifth whose key had been copied in was voted in. It waited for the dead one, and all writes stopped. That broke P69 and P70.

**Cause.** A key without the mark `unused` may have voted before, so its steward needs a quorum of the others. `nominate` counted it toward that very quorum.

**Fix.** Such a newcomer says so. `nominate` then wants one more steward running, or all of them, and explains a refusal.

**Cost.** None.

**Test.** `TestNominateDoesNotCountOnANewcomerThatWouldWaitForADeadSteward` in `internal/steward`.
