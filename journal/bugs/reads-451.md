# reads-451: A revision that an unanchored order has pruned can be absent with no mark

Status: open.

**Found by.** An independent test of the fix of reads-360, on the real programs. `df229703` has it too.

**How it showed.** A prune was cut short, and its proof came back after its term had closed. `log` called the order unanchored, but `get --revision` of what it had dropped exited with a plain 3.

**Cause.** A read looks for the order only if some member still shows the revision. A client that has seen the order answers from its floors, which keep no marks.

**Fix.** None was tried. It takes one more round trip in every read of an absent revision, and a read in place of the answer from the floors.

**Cost.** None.

**Test.** `TestARevisionThatEveryMemberHasDroppedForAnUnanchoredOrderIsMarked` in `quorum`.

**Meanwhile.** Look at the block's `log`, which marks the order.
