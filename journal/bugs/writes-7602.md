# writes-7602: An erasure that has its votes can outlast a cancel, if its order is no longer due

Status: open.

**Found by.** The test that showed [7601](writes-7601.md).

**How it showed.** As there. `cancel` now exits with 6 and names the revisions, but they can be read until the paused `gc` goes on, and are then erased. Their order had stood for the retention when the members voted.

**Cause.** An erasure takes effect wherever its proof is shown. A cancel finishes a begun one first, but members vote only for what is due by the present retention and the present writers. Members forget such a vote beneath any cancel. So does the one that marks void orders before a `grant`, which does not ask, and a `cancel` after that exits with 0.

**Fix.** None yet. These were weighed, and not built.

| option | why not |
|---|---|
| Keep the revisions hidden, or refuse the cancel | A `gc` that was killed never goes on, and a void order is never carried out. So bytes that are still there would be out of reach for ever. |
| Members vote again for a reach that they have pending | A handover can carry a proposal that only a liar has shown, so that might get round the retention. And f+1 voters are too few for a proof. |
| Erase only on a certificate | That is the whole fix, and changes the store and every reader of an erasure. See [late writes](../late-writes.md). |

**Cost.** None.

**Test.** `TestNoErasureOutlastsACancelThatCannotFinishIt` in `internal/protocol/client/reclaim`.
