# store-477: A store whose index was lost before its first upgrade can report a pruned revision as lost

Status: a limit of [the threat model](../../docs/design.md#threat-model). Listed as `store-131`.

**Found by.** It is what [store-131](store-131.md) had left.

**How it showed.** The store counts a pruned revision as one that lacks its bytes. That breaks P76.

**Cause.** An earlier release noted a half-done prune only in the index.

**Fix.** None can exist within the store. Take two histories under `b1b6fac`, in which the same revisions are written, and the disk then refuses the record of an order to prune.
In the first, the store has already dropped revision 1 from its index. In the second it has dropped nothing, but has found the bytes of revision 1 damaged, and no longer points to them. In both, compaction deletes the file with those bytes and keeps the one with the proof.
Only the index told the two apart. Without it, either log has a proof with no bytes and no proven order, and a store that takes the first for a prune hides a true loss in the second. P76 forbids that too, and a false alarm is the lesser harm.

The other members can tell only if more than f of them kept their indexes, since they have no order to show, and fewer could be lying. If they have not, the same argument holds for the whole cohort.
Where t of them have, a peer now takes their word: see [store-781](store-781.md). So this is left only where three members or more of a cohort do not know of the prune.

**Cost.** None.

**Test.** `TestAHalfDonePruneIsNoLossIfTheIndexWentBeforeTheConversion` in `internal/storage/store`.
