# store-131: A peer that rebuilds its index can report the loss of a revision that an earlier release pruned

Status: fixed. It was what [store-130](store-130.md) had left.

**Found by.** A trial of the operator's tools, on the real programs.

**How it showed.** As in store-130. The peer that has rebuilt its index has a `loss` finding for a revision that the owner asked to drop, and counts it as stuck. `log` lists that revision, and `get` of it is refused. With the index deleted at all seven members, `move` still exits with 4, though it moves every other revision.

**Cause.** `b1b6fac` noted a half-done prune only in the index. Without that, the log shows a proof and no bytes, exactly as it does where the bytes never came. A start on a disk with no free inodes is enough, since an index that cannot be opened for writing is rebuilt.

**Fix.** The store's format has a new version. The first start on an older index looks at every block once, and copies each prune that has gone further than its order into the log, as a note. A replay prunes by that note.
The index takes the new version only afterwards, and is saved only once the log is synced, so a start that is cut short is repeated. On a full disk the store opens, and upkeep tries again every minute.
A first start that has to rebuild the index reads what it can of the old one first, and now opens that read-only, which needs no inode.

We had rejected this, since every start would have had to look at every block. That was true only while the format could not change.
The first attempt, store-130, had `move` ask the other members. It left the peer's false report as it was, and is deleted.

**Cost.** Earlier releases refuse a store that this one has opened. The note is kept for good, so such a store goes on refusing those revisions with no order to show, as it did before.
An index that was lost before the conversion cannot be helped: nothing then tells the proof from one whose bytes are really gone, and `move` names it.

**Test.** `TestARebuildDoesNotMissTheBytesOfWhatAnEarlierReleasePruned` and those of `convert_test.go` in `internal/storage/store`. The latter use a store that `b1b6fac` half pruned and `7df0df12` went on writing, and cut the power at each write of the conversion.
