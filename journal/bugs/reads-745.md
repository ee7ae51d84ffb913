# reads-745: A client that has read only small blocks can start so many large reads at once that some fail

Status: open.

**Found by.** A measurement of [many reads at once](../many-reads.md), on real packets.

**How it showed.** Such a client began 256 large reads together, and 113 had to be made again. That breaks P82.

**Cause.** A read takes its turn before its size is known, and is charged the size of recent ones.

**Fix.** None has been tried. A read would have to take a second turn once the heads have shown its size.

**Cost.** None.

**Test.** `TestLargeReadsThatFollowSmallOnesTakeTurns` in `internal/flow`. A fix in `client` would need a test there.
