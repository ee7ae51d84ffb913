# store-1050: After a failed sync a repeated `add` succeeded for a revision that was only in memory

Status: fixed.

**Found by.** An independent test of the fix of [store-942](store-942.md). No release has it.

**How it showed.** The sync of a manifest's proof failed at all members. The repeated `add` exited with 0, and the restart lost its revision. That broke P4, P37 and P38.

**Cause.** The log served every record that it had cut off, so members showed the revision as held, and `add` wrote nothing.

**Fix.** The log serves only what stands in for a durable record: a stamp, or a copy such as compaction's. The rest cannot be read, and the store does not answer for it even before a read has failed. A handover's list passes over such a proposal, since no vote was given for it.
That has since given way to [starting anew](../starting-anew.md), and nothing is served from memory.

**Cost.** A map entry for each stamp or copy until its sync. It left [store-1052](store-1052.md) and [store-1053](store-1053.md).

**Test.** `TestWhatWasNeverDurableIsNotShownAfterAFailedSync` and `TestAProposalThatAFailedSyncHasDroppedHidesNoVote` in `internal/storage/store`.
