# stewards-561: A lying steward can keep three seconds of its line on each other steward's disk

Status: open. Listed as `outside-60`.

**Found by.** It is what [outside-60](outside-60.md) had left, and had no test.

**How it showed.** With ten blocks in a second, the rations let a liar add 170 MiB to one file of the log, and three files are kept. That goes against P69. The test shows only the rations.

**Cause.** A ration is renewed in each round, and the size of the file is checked once a second.

**Fix.** None has been tried. The log could begin a new file by the bytes that it has taken. A ration by the second would starve honest stewards of large blocks.

**Cost.** None.

**Test.** `TestALiarAddsOnlyOneRationToAFileOfTheLog` in `internal/steward/comet`.
