# transport-171: A reader that begins with a flood, or is very slow, can be refused for some seconds

Status: open. The fix that was tried for [transport-131](transport-131.md) reached only a reader that had had time to show its speed, and has been undone.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a model of the pool, 1,500 addresses that had never been seen asked for long replies within about a second, and stalled. A reader that began in that second was usually evicted, and refused when it asked again. So was one that had begun earlier at a seventh of 1 Mbit/s, or at half of it if the crowd's replies were short. Readers that began three seconds into the flood were all served.

**Cause.** Until it has had a round trip, a new reader has done nothing that the attackers have not. It is evicted as they are, and has the same mark. While the pool holds only newcomers without a mark, all who have one are refused. That ends when those are marked in their turn, or have stalled for about six seconds.

**Fix.** None. No ranking can tell such a reader from the crowd, and to forgive it the mark would forgive them all. A greater advantage for shown speed would help the very slow reader, but would let a cheaper attack outrank every honest newcomer (calculated).

Reads by datagram no longer depend on the pool. When it refuses, a reply of one flight, such as a piece, is sent from memory of its own and is not kept, so no caller can hold that (`TestAPieceIsServedThoughNoMemoryIsLeftToKeepItIn`). The bug remains for streams, and for longer replies.

**Cost.** Up to 6 MiB more for strangers during a flood.

**Test.** `TestAReaderThatBeginsWithAFloodIsNotShutOut` in `internal/flow`, marked as expected to fail.

**Meanwhile.** In the first seconds of a flood from hundreds of addresses, a member may tell an honest reader that has no UDP, or asks for over 110 KB at once, that it is busy; nothing is lost, and the client asks again or asks another member.
