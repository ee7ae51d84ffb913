# writes-367: A write that was saved too late for its stamp told its writer nothing

Status: fixed. Listed as `anchors/5`.

**Found by.** An independent test of anchoring, on the real programs.

**How it showed.** A `put` was paused until its term had closed. It exited with 0 and said nothing, and every later `get` exited with 9.

**Cause.** The client returned the revision as undated, but the commands did not look.

**Fix.** `put`, `delete`, `prune` and `add` warn, and have `"undated": true`. A gateway sends `Lanternpost-Undated: true`. The write is saved, so the exit code stays 0, and it is for the writer to make it again.

**Cost.** None.

**Test.** `TestTheResultOfAWriteSaysIfItIsNotAnchored` in `cli`.
