# archive-3204: `add` publishes a tree whose `restore` was killed

Status: fixed.

**Found by.** Killing `restore --sync` ten times, and adding what was left.

**How it showed.** `add` warned of the drafts, and would save 14 of the 34 files as the newest revision, or a mixture of two revisions. Older revisions still had the rest.

**Cause.** It left the drafts out, and drew nothing from them.

**Fix.** A draft's name says which file it is for. If the last revision has that file, and the tree lacks it as it was, `add` exits with 2. [A restore that leaves no draft](archive-3205.md) took a marker.

**Test.** `TestAHalfRestoredTreeDoesNotReplaceItsFolder` in `archive`.
