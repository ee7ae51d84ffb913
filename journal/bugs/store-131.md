# store-131: A peer that rebuilds its index can report the loss of a revision that an earlier release pruned

Status: open. It is what [store-130](store-130.md) has left.

**Found by.** A tester of the operator's tools, on the real programs.

**How it showed.** As in store-130. The peer that has rebuilt its index has a `loss` finding for a revision that the owner asked to drop, and counts it as stuck. `log` lists that revision, and `get` of it is refused. With the index deleted at all seven members, `move` still exits with 4, though it moves every other revision.

**Cause.** `b1b6fac` noted a half-done prune only in the index. Without that, the log shows a proof and no bytes, exactly as it does where the bytes never came. A start on a disk with no free inodes is enough, since an index that cannot be opened for writing is rebuilt.

**Fix.** What was tried is store-130, which asks the other members. It mends `move` for as long as more than f of them still know, and leaves the peer as it is.
Where no index knows any more, nothing tells this from a real loss, so it must be reported. Where one still does, its store could copy the fact into its log when it is first opened, and prune by that after a rebuild. That was not coded. It would not help a peer whose index is already damaged or gone, every start would have to look at every block, and a store would again drop revisions with no order to show, which was the cause of [store-120](store-120.md).

**Cost.** None.

**Test.** `TestARebuildDoesNotMissTheBytesOfWhatAnEarlierReleasePruned` in `internal/storage/store` is marked.

**Meanwhile.** It takes a large `prune` that `b1b6fac` left half done, and nothing that you meant to keep is lost; run such a `prune` again before you upgrade, since `move` is refused over that revision if five members of a cohort have rebuilt their indexes, or fewer while others lie or are down.
