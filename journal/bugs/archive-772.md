# archive-772: `Archive.Folders` did not doubt a forked or unanchored list

Status: fixed.

**Found by.** Reading the code.

**How it showed.** Only in a test. Folders may be missing from such a list, as `Archive.List` says.

**Cause.** It looked only at freshness.

**Fix.** It reports those marks as doubt too.

**Cost.** None.

**Test.** `TestFoldersDoubtsAListThatIsForked` in `archive`.
