# repair-52: A liar that trickled each batch for just under ten seconds set the pace of a paced handover

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test, a paced handover of 600 proofs took 225 s instead of one, though five honest sources had them all.

**Cause.** A paced handover has one batch out at a time, and gave each to the first source that could take it. That source kept its place unless it lost its claim by [sim-14](sim-14.md).

**Fix.** A source that takes over a second for a batch goes to the back. It is asked again only while the others have nothing listed.

**Cost.** None. Such a liar still costs about ten seconds each time that the others must list more.

**Test.** `TestALiarWhoIsNeverQuiteLateDoesNotSetThePaceOfAHandover` in `internal/protocol/peer/repair`.
