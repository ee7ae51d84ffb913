# transport-50: A stranger who also asked for repair kept a peer's long replies from its neighbours

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A stranger kept asking a peer with a limit of 1 MB a second for heads, small blocks, pieces and repair. Of a neighbour's 24 requests for a piece none was served, and of its small reads one. A handover's requests fared the same.

**Cause.** In the uplink's queue a band that begins to wait starts at the queue's clock. Repair has little weight, and is served on its guarantee far beyond that, so it drove the clock far ahead of the other bands. The stranger's bands never emptied and stayed behind the clock, so they always came before a neighbour's.

**Fix.** When a class is served while others that come before it are closed, it is moved back level with them. The clock then never passes a band that is waiting.

**Cost.** None. At the least limit of 100 kB a second, a guarantee is one piece in five seconds, and in such a flood a neighbour may still have to ask up to a dozen times for one reply.
An independent check ran real peers at that limit, with the quick timers. They kept their seats and their terms opened, under a steady reader and a stranger's flood too, but for [transport-90](transport-90.md). With all seven members at the limit and a reader, a `leave` with 3 MB took 95 s.
With 16 MB it took seven and a half minutes, and exited with 0. A leaver offers at an eighth of its limit, and finishes a page of up to 8 MiB before it asks again who lacks it. That is delay, and no bug, and an independent review agrees. Under the flood on all seven, repair went on at about 40 kB a second, and the newcomer reported as a `loss` what it was refused for longer than a handover waits, which is [repair-80](repair-80.md).

**Test.** `TestAStrangerWhoAlsoAsksForRepairDoesNotStarveANeighbour` in `internal/transport`.
