# handover-440: A proposal that was carried over bare made a short outage last

Status: fixed.

**Found by.** An independent test of the fix for [handover-386](handover-386.md).

**How it showed.** An unsaved write rotted at one member, and two others were down for under half a minute. After their return, conditional writes and prunes of that block were still refused. With four members on `df229703`, the cohort was written off.

**Cause.** A handover carried the proposal over without bytes after only a lease and a quarter. Nothing undoes that, and `df229703` never merges a member that has such a proposal.

**Fix.** If the return of the absent would make that needless, a member waits for them for half of the time until a write-off.

**Cost.** The cohort has a gap meanwhile, as it had under `df229703`. That is [handover-441](handover-441.md).

**Test.** `TestARottenWriteIsCarriedOverBareOnlyToPreventAWriteOff` in `internal/protocol/cohort`.
