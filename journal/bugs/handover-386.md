# handover-386: One rotten bit in an unsaved write got a whole cohort written off

Status: fixed.

**Found by.** An independent test of damaged disks. Listed as `disks/1`.

**How it showed.** A write reached one member and was never saved, and a bit of it rotted there. When two other members died, the cohort opened a gap and was written off, though five members had every saved revision.

**Cause.** A handover gave up on a source as a whole if it could not get the bytes of one of its pending proposals. Nothing scrubbed those bytes, or replaced them.

**Fix.** A source is merged but for such a proposal, and counts once another has served the bytes. If the term cannot be handed over without it, and the others have had their time, the proposal is carried over without bytes. It cannot be left behind, since the absent and two liars may have voted for it. Each later handover asks for the bytes again, and scrubs read pending proposals too.

**Cost.** Such a handover first [waits for the absent](handover-441.md), with a gap. Conditional writes of that one block then fail until the bytes turn up or a plain `put` or `delete` supersedes the proposal. A liar whom a handover cannot do without can bring that about for an unfinished write, where before it could bring about a gap.

**Test.** `TestRotInAnUnsavedWriteHoldsUpNoHandover` in `internal/protocol/peer/cohort`, and `TestAScrubFindsRotInAnUnsavedWrite` in `internal/protocol/peer/repair`.
