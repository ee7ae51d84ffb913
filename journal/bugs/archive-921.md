# archive-921: A full gateway cut off readers that were fast enough

Status: fixed.

**Found by.** An independent test of the fix of [archive-851](archive-851.md), on the real programs.

**How it showed.** While all connections were taken, readers of up to 145 kB a second were cut off, though ten seconds for a chunk is 105.

**Cause.** The gateway timed its own writes. Linux wakes a blocked write only when a third of the send buffer is free, which is 1.4 MB by default, so a write waited for more than its own bytes. The reader's kernel also asks for bytes in lumps, so one chunk can be late and the next early.

**Fix.** A blocked write starts again each second, and so takes whatever room there is. A connection counts how far it is behind a pace of 1 MiB in ten seconds, and a full gateway closes it at ten seconds. Being ahead earns no credit, and while there is room, a write passes at most five seconds on to the next. Without that, an independent test had readers cut off for a pause that they had long ended. On the real programs, with and without TLS, readers of 105 to 200 kB a second were all kept for 55 s, and before the fix those of 105 to 135 were all cut off.

**Cost.** A reader that is only somewhat slow keeps its place for longer. At 10, 40 and 70 kB a second, readers were cut off after 12, 18 and 32 s, where each had 11 s. So a newcomer waited 56 s behind 1,024 readers of 90 kB a second, where it had waited 13, and over 100 s behind readers of 100. Each blocked connection makes a system call a second.

**Test.** `TestAFullServerGoesByAReadersPaceWhateverTheKernelBuffers` and `TestAPauseWhileThereWasRoomDoesNotCutOffAReaderThatKeepsPace` in `internal/app/gateway`.
