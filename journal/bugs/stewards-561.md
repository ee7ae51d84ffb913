# stewards-561: A lying steward can put more than one ration in a file of each other steward's log

Status: open. Listed as `outside-60`.

**Found by.** It is what [outside-60](outside-60.md) had left, and had no test.

**How it showed.** With ten blocks in a second, the rations let a liar add 170 MiB to one file of the log, and three files are kept. That goes against P69.

**Cause.** A ration is renewed in each round, and the size of the file was checked only once a second.

**Fix.** In part: the size is also checked at each block, before the old files are removed. A file then has at most 10 MiB and what came during one block, however fast the liar's line is. A ration by the second would starve honest stewards of large blocks.

What is left: a file that is just short of full stays open, and the rest of a ration can be used in the next block, before a new one. A liar that stops at 9 MiB in one block so brings the file to 34 MiB in the next. The log would have to begin a new file by the bytes that it has taken; that has not been tried.

**Cost.** One listing of the log's folder for each block.

**Test.** `TestALiarAddsOnlyOneRationToAFileOfTheLog` in `internal/steward/comet`. It used to add up what the rations allow in a second, which `TestARationIsRefusedOnlyAfterAWholeOneInOneRound` requires them to allow. It now grows a real log by the same ten rations, and holds each file to the same limit. `TestALiarThatHoldsBackAddsOnlyOneRationToAFileOfTheLog` shows what is left, and is marked as expected to fail.
