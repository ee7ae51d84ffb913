# archive-3100: A move that brought a part of the list of folders left it without its gap

Status: fixed. No release has had it.

**Found by.** Restoring a test that the merge had [made looser](../gone-tests.md).

**How it showed.** The old list had a gap, and one of its blocks could not be moved. `move` failed, but `ls` in the new network then listed what had come, and exited with 0.

**Cause.** The gap was marked last, and only once every block of the list had been imported.

**Fix.** Only the old network's own mark has to come before ours. So that block is imported first, then the gap is marked, and then the rest follows.

**Cost.** A run whose mark cannot be written brings nothing else.

**Test.** `TestAMoveThatBringsOnlyAPartOfTheListKeepsItsGap` in `e2e/outside`.
