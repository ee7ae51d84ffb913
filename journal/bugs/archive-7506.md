# archive-7506: `restore` replaces another user's file that is open for writing

Status: open.

**Found by.** A test on real processes.

**How it showed.** A member of a group restored over another member's log, which had an older revision's bytes. It exited with 0, and the log's writer went on in a deleted file.

**Cause.** Linux grants a lease only to a file's owner and to root, and a refusal for that reason is taken to mean that the file is not open.

**Fix.** None yet. `/proc` does not show another user's descriptors. To refuse every file of another user would end the mirrors that a group shares.

**Cost.** None.

**Test.** `TestAnotherUsersOpenFileIsNotReplaced` in `archive`, which needs root and is expected to fail.
