# archive-3305: Racing writers in a running network could leave `move` at exit code 4 for good

Status: fixed.

**Found by.** Reading the code.

**How it showed.** If the lower of two racing revisions is saved after the higher has been listed and moved, nothing can put it in its place.

**Cause.** `move` always froze last.

**Fix.** It lists twice before it moves anything, and freezes first if the second listing has more, or if the collection is frozen already. To freeze first in all cases would leave a collection that does not fit its new quota writable nowhere. A write that is under way throughout both listings, in a collection that is otherwise at rest, can still do it, so the guide says to run `freeze` first if the old network still takes writes.

**Cost.** A third listing for a collection at rest. One that is being written takes no writes while it is moved.

**Test.** `TestACollectionThatIsBeingWrittenIsFrozenBeforeItIsMoved` in `internal/app/cli`, and `TestAMoveFromARunningNetworkHasEveryWriteThatWasSaved` in `e2e/outside`.
