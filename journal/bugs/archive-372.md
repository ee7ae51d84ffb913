# archive-372: A `put` that was interrupted during a gap exited with 1

Status: fixed.

**Found by.** `TestTheMixedLoadIsToldOfEveryGap`, before any release had it.

**How it showed.** One call of 5,572 said "nothing was written" and "context canceled", with exit code 1.

**Cause.** During a gap `put` reads the list of folders, and the end of that read was passed on as it was.

**Fix.** Every failure to find out whether a name holds a folder is a refusal.

**Cost.** None.

**Test.** `TestAPutThatIsInterruptedWhileItReadsTheListOfFoldersIsRefused` in `archive`.
