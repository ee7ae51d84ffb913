# archive-308: A stall during an `add` spent the quota, or took minutes to fail

Status: fixed.

**Found by.** Independent tests of folders and of disks, on the real programs. Listed as `folders/3`, `folders/4` and `disks/5`.

**How it showed.** A pause of three peers for 15 s wasted 28 MB of a quota of 50. After such a stall an unchanged tree was refused for the quota. With the stewards down, `add` failed only after 176 s.

**Cause.** A late chunk was written under up to eight names at once, each of which counts. Only the first name was looked at afterwards. And until some transfer had shown life, the names were tried one after another, whatever the cause of the failure.

**Fix.** A second write of a chunk runs beside the first only within half of what the quota has to spare, and with little to spare a write whose proposal has left waits a minute for its cohort. Where the quota is in doubt, a chunk is looked for under all its names. After one failure the other names overlap, and none is tried if the stewards are the cause and nothing has moved.

**Cost.** Near the quota a new chunk takes eight more small reads in each pass, and a stalled write is waited for. The writes that are under way can still count twice, if the stall outlasts that minute, `--timeout` or the term. Far from the quota, a diverted chunk is still sent once more, to its first name.

**Test.** `TestAPauseDoesNotSpendTheQuota`, `TestDivertedChunksAreNotCountedAsMissing` and `TestAnAddThatNoCohortCanTakeFailsSoon` in `archive`, and `TestAPatientWriteWaitsLongerOnlyOnceItHasProposed` in `client`.
