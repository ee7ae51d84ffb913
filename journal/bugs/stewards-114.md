# stewards-114: SIGHUP made a steward panic

Status: fixed.

**Found by.** An attack on the fix of [verdict-171](verdict-171.md), on the real programs.

**How it showed.** A steward that got SIGHUP, as at a logout, ended with "send on closed channel", sixteen times of sixteen. It started again with no harm.

**Cause.** Each of CometBFT's logs listens for that signal on a channel, and closes the channel without ending that. A steward opens and closes its log before it starts.

**Fix.** The signal is ignored before any such log is closed.

**Cost.** SIGHUP does not stop a steward that has opened its log.

**Test.** `TestAHangUpAfterALogWasClosedIsNoCrash` in `internal/steward/comet`.
