# verdict-17: A restart cancelled a `leave` without a word

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** A peer that was restarted during the day that leaving takes took its seats back, and stayed.

**Cause.** Only the process knew that it was leaving.

**Fix.** The file `leaving` in the home says so, and lists the cohorts that may still need the peer. A peer that starts with it goes on leaving, and logs how to stay.

**Cost.** A restart no longer cancels a leave. Deleting the file does.

**Test.** `TestALeaveGoesOnAfterARestart` in `cmd/lanternpost`.
