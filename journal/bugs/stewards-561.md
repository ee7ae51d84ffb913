# stewards-561: A lying steward can keep three seconds of its line on each other steward's disk

Status: fixed. Listed as `outside-60`.

**Found by.** It is what [outside-60](outside-60.md) had left, and had no test.

**How it showed.** With ten blocks in a second, the rations let a liar add 170 MiB to one file of the log, and three files are kept. That goes against P69.

**Cause.** A ration is renewed in each round, and the size of the file was checked only once a second.

**Fix.** The size is also checked at each block, before the old files are removed. A file then has at most 10 MiB and what came during one block, however fast the liar's line is. A ration by the second would starve honest stewards of large blocks.

**Cost.** One listing of the log's folder for each block.

**Test.** `TestALiarAddsOnlyOneRationToAFileOfTheLog` in `internal/steward/comet`. It used to add up what the rations allow in a second, which `TestARationIsRefusedOnlyAfterAWholeOneInOneRound` requires them to allow. It now grows a real log by the same ten rations, and holds each file to the same limit.
