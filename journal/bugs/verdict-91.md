# verdict-91: On a slow line, `where` called files lost that one or two members held

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Two members held a folder of 100 files of 380 KiB, and the asker had a line of 4 Mbit/s. On real processes `where`, with no timeout, listed 54 of them as lost.

**Cause.** If only f members say that they have a chunk, they must send it. The search checks 128 chunks at once, so all their copies shared the line, while each call allowed its members only the time that its own needed.

**Fix.** A check that needs copies waits its turn, so the line carries no more than for `where` of one block. To allow each call the time for all the copies was tried first, and left 4 files listed as lost. To check two chunks at a time left 9 in one run of three, in which a holder was called too slow for a reason that was not found.

**Cost.** Such chunks are checked more slowly on a fast line, and each takes one more round trip. A member that is slow on purpose can hold up each of them, as [verdict-61](verdict-61.md) says.

**Test.** `TestCopiesThatCrowdOneAnotherOutDoNotMakeFilesLost` in `archive`, and `TestWhereCanLeaveItToItsCallerToAskAFewHoldersForTheirBytes` in `internal/protocol/client/survey`.
On real processes the case above then listed nothing as lost in 4 runs of 4, one of them with UDP to one peer blocked.
