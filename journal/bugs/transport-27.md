# transport-27: On busy lines that lose packets, replies were begun and not finished

Status: fixed. What was left of it is [transport-29](transport-29.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In the scenario `home` on two cores, 119 of 2,329 reads missed, small reads took 8 s at p99, and repair did not end in time. At `b1b6fac`, 5 had missed and small reads took 0.4 s.

**Cause.** It came with the fixes of [transport-3](transport-3.md) and [faults-1](faults-1.md), and had two parts. A request's turn covered only the first flight of its reply. A caller on a lossy line asks in many short flights, and each of those queued again among the small reads, where thousands were refused, so the bytes that had been sent were wasted. And a ping crosses the node's own downlink too, so a queue there brought the ceiling of a line of 20 Mbit/s down to 6.

**Fix.** A turn covers twice the reply's expected length, in any number of flights. That is as much as the first flight could take before. Pings that are late but come back no longer bring the ceiling below what the line has carried with no queue. With all of the machine's cores in use, two runs then missed 27 and 43 reads, and `b1b6fac` beside them missed 41. Repair ended in time in all three.

That form of the fix kept repair from giving way to a household's upload, and for a while two special cases made up for it. The true cause was [transport-29](transport-29.md), and they went with it.

**Cost.** A line that becomes slower, but still carries the pings, is found out by its callers' reports and not by the ceiling.

**Test.** `TestAReplyThatHasHadItsTurnIsFinishedWithoutAnother` in `internal/transport`, and `TestAQueueElsewhereDoesNotThrottleALineBelowWhatItHasCarried` in `internal/flow`. CI runs `home`.
