# handover-440: A proposal that was carried over bare made a short outage last

Status: fixed.

**Found by.** An independent test of the fix for [handover-386](handover-386.md).

**How it showed.** An unsaved write rotted at one member, and two others were down for under half a minute. After their return, conditional writes and prunes of that block were still refused. With four members on `df229703`, the cohort was written off.

**Cause.** A handover carried the proposal over without bytes after only a lease and a quarter. Nothing undoes that, and `df229703` never merges a member that has such a proposal.

**Fix.** A member then waited for the absent for half of the time until a write-off. That opened a gap, which is [handover-441](handover-441.md), and was undone once no member could be on `df229703`.

**Cost.** The one block can again refuse conditional writes after such an outage.

**Test.** `TestRotInAnUnsavedWriteHoldsUpNoHandover` in `internal/protocol/peer/cohort`, in which two members that return within a lease make it needless.
