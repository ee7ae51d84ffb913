# stewards-51: A log that was rotated during the first block was not replayed

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test: the log's newest file was empty at a start, and CometBFT's replay skipped all of block 1, with any lock on it. A liar can bring about the rotation by sending 10 MiB.

**Cause.** CometBFT begins an empty file with the end of block 0, and replays from the newest such end.

**Fix.** A steward first puts a message that means nothing in an empty file.

**Cost.** None.

**Test.** `TestALogThatIsRotatedInTheFirstBlockIsReplayed` in `internal/steward/comet`.
