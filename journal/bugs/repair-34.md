# repair-34: The loss of a revision that three newcomers saved late is only alleged if one of them is replaced at once

Status: open. The promise of [repair-32](repair-32.md) was tried, and it binds only those who made it.

**How it showed.** A cohort found that a held-back revision was never saved. Three newcomers and two liars then acknowledged it, while the two honest members who remembered the finding were away. All three copies rotted, and one of the three was replaced before it had reported that. Its successor believed the two honest members and the liars, so only two members reported the loss, and it takes three.

**Cause.** A handover does not carry the promise, so a newcomer is free to acknowledge until it has learned the finding, which takes as long as a handover's wait. Nor does the promise cover a block's newest revision.

**Fix.** None. A handover could list the promises, and a newcomer could take on each one that any source shows, since one of any t sources has made it. That changes the handover's messages, and lets one liar spoil every overtaken write that spans a change of term. It has not been tried.

**Cost.** None.

**Test.** `TestALossIsReportedThoughAMemberThatSavedItLateIsReplacedAtOnce` in `internal/protocol/repair`.

**Meanwhile.** It takes a writer who finishes a write long after a newer one, two lying members, three new ones and the loss of all three new copies; the verdict then stays `degraded` in place of `damaged`, so look into a `degraded` that does not end.
