# archive-93: `--mend-list` excused names that it had itself failed to read

Status: fixed. It is what [archive-42](archive-42.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** During the mending a supplement's log was refused or unconfirmed, or one of its revisions could not be read, or a name was added. The mending succeeded. From then on that folder dropped out of a fresh list whenever one read of its revision failed.

**Cause.** Mending entered in the volumes only the names that it had read, and excused them all.

**Fix.** It fails unless the log is confirmed, and writes on condition of the revision that it read. If a revision cannot be read, the first mending tells the owner to look for missing folders, and only the next excuses it.

**Cost.** Mending fails while a supplement's cohort is in trouble, and takes two runs if a revision of it has rotted.

**Test.** `TestMendingTheListExcusesNoNameThatItHasMissed` in `archive`.
