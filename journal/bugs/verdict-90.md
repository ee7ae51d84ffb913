# verdict-90: With `--timeout`, `where` called a file lost while its only holders were still sending it

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Two members held a folder of 100 files, and the asker had a line of 4 Mbit/s. On real processes `where --timeout 5s` listed all 100 as lost, with exit code 0.

**Cause.** [verdict-70](verdict-70.md) doubts the answer only if the time runs out on more than f members, but one holder is enough to keep a block.

**Fix.** If no holder is found, and the timeout has run out on any member that has answered during this search, `where` fails with exit code 4. A member that has never answered counts as out of reach, as a dead one does, since nothing tells them apart.

**Cost.** With `--timeout`, a member that is slow on purpose can turn the list of a folder that really has lost a chunk into that error. Without `--timeout` it cannot.

**Test.** `TestWhereIsCutShortIfTheTimeRunsOutOnTheOnlyHolder` in `internal/protocol/client/survey`.
