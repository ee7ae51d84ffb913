# reads-451: A revision that an unanchored order has pruned can be absent with no mark

Status: fixed.

**Found by.** An independent test of the fix of reads-360, on the real programs. `df229703` has it too.

**How it showed.** A prune was cut short, and its proof came back after its term had closed. `log` called the order unanchored, but `get --revision` of what it had dropped exited with a plain 3.

**Cause.** A read looked for the order only if some member still showed the revision. A client that had seen the order answered from its floors, which kept no marks.

**Fix.** A read that finds a revision absent asks the members for the order, and takes its mark. A client keeps a floor of its own for unanchored orders.

**Cost.** One more round trip in a read of an absent revision. An order that a home saw under `df229703` still counts as sound there.

**Test.** `TestARevisionThatEveryMemberHasDroppedForAnUnanchoredOrderIsMarked` in `quorum`, and `TestAClientRemembersThatAnOrderWasUnanchored` in `client`.
