# archive-215: A `move` put an old prune's content back on top of the newest revision

Status: fixed. It came with the fix of [archive-211](archive-211.md).

**Found by.** An attack on that fix, by reading. A test on real peers then showed it.

**How it showed.** The owner pruned a moved block in the new network, moved a newer revision, and pruned again, keeping from the first prune. The next `move` reported a conflict, and wrote the older content above the newest.

**Cause.** An order to prune bears no mark. If it was the oldest revision left, it was taken for a put of the owner's that a stopped run had buried.

**Fix.** An order is never put back on top.

**Cost.** None. The same review found that the random histories, though their checks are now stricter, no longer killed a run over an owner's put after `--accept-handover` or `--accept-gap`. They do so again, and now require that the next run which is not killed restores the put. That showed [archive-220](archive-220.md).

**Test.** `TestAMoveDoesNotPutAnOldPrunesContentBackOnTop` in `client`.
