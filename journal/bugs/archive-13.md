# archive-13: `ls` and `log` gave a stale list with no warning, and strict lists were not strict

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** When only members that had missed the last writes answered, a folder and a revision were missing with exit 0, and `?strict` gave 200.

**Cause.** The lists dropped whether their reads were fresh, and the gateway ignored `strict` for them.

**Fix.** `ls` and `log` warn and mark their JSON. The gateway's lists have `Lanternpost-Fresh`, and refuse under `strict`. `prune` does not call a revision absent on such a list, and the reading room says when a list is.

**Cost.** None.

**Test.** `TestAListThatTheCohortCannotConfirmSaysSo` in `e2e/outside`.
