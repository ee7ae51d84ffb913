# verdict-100: `where` called a file lost whose holders were all too busy to answer

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. Seven members held a block, and each said that it was busy, as a member does whose uplink is full. `where` said that nobody held it, which for a chunk lists its file as lost.

**Cause.** [verdict-70](verdict-70.md) doubts an answer with no holder if more than f members were too slow, but a member that said to come back later counted as having answered.

**Fix.** A busy member counts as a slow one does, so `where` then fails with exit code 4. If f or fewer are busy the file is still listed as lost or out of reach, since liars could otherwise withhold the list for ever. Since [verdict-103](verdict-103.md) it is then marked as unknown.

**Cost.** While more than f members of a cohort are busy, a folder that really has lost a chunk there gets that error and no list.

**Test.** `TestMembersThatAreBusyDoNotShowThatABlockIsLost` in `internal/protocol/client/survey`.
