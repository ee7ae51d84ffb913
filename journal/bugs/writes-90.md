# writes-90: Two liars can hold up a large write whose draft an honest member has refused once

Status: open. No fix has been tried.

**How it showed.** In a random history, and then in a test. An honest member failed one draft of a 150 kB write, and was well from then on. Two liars took the draft and ignored the upload. The write was refused after ten seconds, with nothing written. Given a minute, it was saved after 20 s. Without the one refusal it took 2 s.

**Cause.** A member that refuses a draft is left out until the next round of drafts. That begins only once fewer than t members are left, and a silent liar counts as one of them until an order to gather times out, after 20 s.

**Fix.** None yet. A fix would send the draft again to those who are left out when an upload stalls.

**Cost.** None.

**Test.** `TestLiarsCannotHoldUpAnUploadThatAnHonestMemberHasRefusedOnce` in `internal/protocol/quorum`.

**Meanwhile.** If two members of a cohort lie just when a third fails for a moment, a write of over 8 KiB can be refused; nothing was written, so write it again.
