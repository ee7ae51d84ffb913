# verdict-60: With `--timeout`, one slow member made `where` call a healthy file lost

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** One member was still sending when each timeout ran out. `where` then listed as lost every file with a compressed chunk, though six members held it, and every file that only one or two held. If a cohort was replaced during the search, it went on asking the former members.
On real processes, with one of seven members paused and `--timeout 500ms`, it called all three files of a folder lost. It now calls them short of one copy.

**Cause.** `where` waits for every member, so one of them can use up a call's whole timeout. The steps that follow shared that timeout, and their failure was taken to show that nobody held the chunk.

**Fix.** Each call about a chunk has a timeout of its own. A call that has run out of time and found no holder is made once more, for the bytes. A cohort is looked up again once more than f of its members speak of a later term.
A review found that one former member could undo that, by saying that it still had the bytes: the call then looked the cohort up with no time left, and took the former one as current. A call now looks it up only at its start. The review also found [verdict-70](verdict-70.md).

**Cost.** With such a member, a chunk that is really lost takes two timeouts under each of its names.

**Test.** `TestAMemberThatUsesUpEachTimeoutCannotMakeAFileLost` in `archive`, and `TestOneSlowMemberCannotKeepWhereAtAFormerCohort` and `TestAFormerHolderCannotKeepWhereAtAFormerCohort` in `internal/protocol/client/survey`.
