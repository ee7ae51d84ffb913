# archive-310: `put` can replace a folder that is added just then, or of which gaps hide every trace

Status: open.

**Found by.** It was admitted when the check was built. Listed as `K5`.

**How it showed.** A folder that is added between a `put`'s look at the name and its write is replaced without `--replace`, and so it is by the gateway's `PUT`. So is a folder if gaps hide both it and its entry in the list, unless the list's gap is open and the home has seen that entry. Once both gaps are written off, an empty tree or a lone file can cover it too. That breaks P43. The folder stays as an older revision.

**Cause.** The write has no condition. Where gaps hide both, nothing tells the name from a new one.

**Fix.** None yet. A condition on the revision that was seen, with `AcrossGap`, would close the race. It was not built: racing `put`s would then often end with an unknown outcome, and a plain `put` is the way out of [writes-5](writes-5.md). To refuse where gaps hide both would stop the plain writes that P32 promises, and the adding again of P38.

**Cost.** None.

**Test.** `TestAFolderThatIsAddedDuringAPutIsNotReplaced` in `archive`.

**Meanwhile.** Give `--if-absent` or `--if-revision` where a name may be used for both.
