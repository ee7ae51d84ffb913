# archive-6106: `cancel` with flags brought back other versions than `orders` showed

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** `cancel --by WRITER` revived a version that the owner had deleted. `cancel --prefix` left deleted a version whose delete gave no order. A marker that was removed last came back.

**Cause.** Any cancel undid all removals of an object, `orders` showed only those that could erase, and the tombstone for the last versions does not name them.

**Fix.** `orders` lists each delete of a version. A cancel names again, in its content, the versions that stay deleted. Markers that such a tombstone has removed stay so.

**Cost.** `orders` reads every object that has several versions.

**Tests.** `TestACancelBringsBackJustTheVersionsThatThePickedKeyHasDeleted`, `TestAMarkerThatWasRemovedLastStaysSoAfterACancel`.
