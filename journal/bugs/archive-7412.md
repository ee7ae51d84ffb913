# archive-7412: A restore that is killed can lose an edit of its last moment

Status: open.

**Found by.** Reading the code.

**How it showed.** In a test. An editor saves a file after `restore` has read it for the last time, and the restore is killed before it has put the file back. The next run deletes the edit, and succeeds.

**Cause.** The exchange leaves the old file under a draft's name, and the next run takes every such file for an abandoned draft. Where there are no leases, a program that holds the file open, and writes only after it has been replaced, also writes to the deleted one. No test shows that.

**Fix.** This is what [the fix of the wider race](../restoring.md#an-edit-during-the-restore) leaves, and nothing more has been tried. The next run would have to tell a displaced file from a draft.

**Test.** `TestAnEditInTheLastMomentOutlivesARestoreThatIsKilled` in `archive`.
