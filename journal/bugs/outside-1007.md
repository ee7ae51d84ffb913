# outside-1007: After a steward has been replaced, one taken port keeps `up` from resuming

Status: fixed.

**Found by.** An independent test of the fix of [outside-1071](outside-1071.md), on the real programs.

**How it showed.** Another program held one steward's ports. `up` served nothing within 40 s, and gave no reason, which breaks N53. `16b57e0d` does the same. Each was run once.

**Cause.** By reading, `up` moves the port and seals the founders' addresses anew. A change of council is signed and keeps the old address, and stewards that start together wait for all.

**Fix.** After a change of council, `up` does not move the ports of those who serve. One whose port is taken cannot start, the others go on without it, and it is back at the first start at which its port is free.

This is one of many bugs in how `up` judges its stewards from their folders: see [outside-913](outside-913.md), [outside-724](outside-724.md) and [outside-1072](outside-1072.md). The design that would end them serves reads first, whatever the stewards do, and leaves it to an operator to excuse one.

**Cost.** With the ports of two stewards of four taken, `up` says that too few can serve.

**Test.** `TestAStewardWhosePortIsTakenAfterAReplacementIsFoundOrMissed` in `internal/app/localnet`, and `TestUpResumesThoughAPortIsTakenAfterAChangeOfCouncil` in `cmd/lanternpost`.
