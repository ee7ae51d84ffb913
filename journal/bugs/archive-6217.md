# archive-6217: `restore` of an object never replaced its older version

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** It exited with 4, and said that there was no such block.

**Cause.** It asked for the log of the name as typed, and read its revisions as folders.

**Fix.** It asks the object's block, and counts the versions that are not deleted.

**Cost.** None.

**Test.** `TestAnObjectReplacesOnlyAVersionThatIsKept` in `archive`.
