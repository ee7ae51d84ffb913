# archive-17: `restore --path` let a hostile folder overwrite a file elsewhere in the target

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A folder with one missing page and a link replaced `.ssh/authorized_keys` when only `docs` was asked for. The folders that lead to a path also got the writer's permissions, and a file in their place was removed.

**Cause.** After a missing page, parents were made with `MkdirAll`, which follows links. Leading folders were restored like any other.

**Fix.** Every folder that a restore writes in is entered by one function, which follows no link and counts it against the manifest. A folder that only leads to what was asked for keeps its permissions, and nothing in its place is removed.

**Cost.** `restore --path a/b` fails if `a` is a file or a link in the target.

**Test.** `TestRestoringOnePathWritesNothingBesideIt` and `TestRestoringOnePathSpoilsNothingThatLeadsToIt` in `archive`.
