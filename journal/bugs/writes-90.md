# writes-90: Two liars can hold up a large write whose draft an honest member has refused once

Status: fixed.

**Found by.** A test of random faults, during the work on the fixes. Who wrote it was not recorded.

**How it showed.** In a random history, and then in a test. An honest member failed one draft of a 150 kB write, and was well from then on. Two liars took the draft and ignored the upload. The write was refused after ten seconds, with nothing written. Given a minute, it was saved after 20 s. Without the one refusal it took 2 s.

**Cause.** A member that refuses a draft is left out until the next round of drafts. That begins only once fewer than t members are left, and a silent liar counts as one of them until an order to gather times out, after 20 s.

**Fix.** If an upload is not over after two seconds, the writer sends the draft again to each member that is left out, and again each time the upload has taken twice as long. That also brings back a member that has failed a piece or an order. A member counts again only once it has taken the draft, so one that is dead does not put off the finding that too few are left. It is among the last to be relied on for a piece, since it may be a liar that dropped one.

**Cost.** An upload that takes ten seconds sends up to three more drafts to each member that is down or refuses it. No format changes.

**Test.** `TestLiarsCannotHoldUpAnUploadThatAnHonestMemberHasRefusedOnce` and `TestLiarsCannotHoldUpAnUploadThatAnHonestMemberHasDroppedOutOf` in `internal/protocol/client/quorum`.
