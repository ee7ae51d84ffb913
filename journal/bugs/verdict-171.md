# verdict-171: `lanternpost_steward_caught_up` stayed 1 at a steward that was left alone

Status: fixed.

**Found by.** It was a lead from the work on other fixes, and a test confirmed it.

**How it showed.** Three of four stewards stopped. The metric of the fourth stayed 1, so the alert that the guide gives for a steward without a quorum did not fire.

**Cause.** The metric showed only whether the steward had ever caught up since consensus started.

**Fix.** It is also 0 while the steward has waited longer than a lease for a block, which is what `status` calls stuck. Even an idle steward asks for a block once in a lease.

**Cost.** None. What the steward answers is as before.

**Test.** `TestAStewardThatIsLeftAloneDoesNotSayThatItHasCaughtUp` in `internal/steward`.
