# reads-745: A client that has read only small blocks can start so many large reads at once that some fail

Status: open.

**Found by.** A measurement of [many reads at once](../many-reads.md), on real packets.

**How it showed.** Such a client began 256 large reads together, and 113 had to be made again. That breaks P82.

**Cause.** A read takes its turn before its size is known, and is charged the size of recent ones.

**Fix.** One was built in `deb90848`, and taken out before any release. A read that turned out large among many such ended, queued and began again. At 50 Mbit/s, 201 to 231 of 256 reads then ended within 10 s, against 57 to 157, in four runs each.
But small reads waited in the same queue. In an independent test with 32 large reads, their median rose from 4 ms to about a second, and a steady mix of sizes was up to a sixth slower. Reads that are known to be large would need a queue of their own.

**Cost.** None.

**Test.** `TestLargeReadsThatFollowSmallOnesTakeTurns` in `internal/flow`. A fix in `client` would need a test there.
