# archive-326: `move --accept-gap` left behind what peers that had just started held

Status: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** As `move` advised, the owner started the written-off holders and gave `--accept-gap`. It exited with 0 without their write.

**Cause.** Only members and seeds are listed. With no term open, former holders offer their copies only after a handover's time.

**Fix.** Before it accepts an old gap, `move` waits for a handover's time and two rounds of reconciling, and lists again. It cannot ask the holders itself, since the directory drops peers that have no seat. A holder that needs longer than that to send its copies is still missed, which is the loss that the flag accepts.

**Cost.** Each such run waits for 35 minutes with the public timings, and 32 s with the local ones.

**Test.** `TestAGapIsAcceptedOnlyAfterItsHoldersHaveHadTimeToOffer` in `cli`.
