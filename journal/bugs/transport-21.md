# transport-21: A stranger's unread bytes could get round the pool that counts them

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A stream that had the number of one that had just been reset held 200 KB, and none of it was charged. A stream of frames of one byte held thirty times what was charged. So the fix for [admitted-3](admitted-3.md) was incomplete.

**Cause.** The count went by a stream's number, which yamux lets a caller use again, so the end of the old stream removed the new one. It also left out the buffer that yamux keeps for each frame.

**Fix.** A stream releases only its own count, and a connection that opens a stream twice at once is closed. Each frame is charged 48 bytes beyond its length. Streams that the node itself opens are still not charged. A stranger can fill only those of a relay's circuits, which its 8 places of 64 circuits bound at 128 MiB and their windows' growth. To charge them would let a stranger that does not read have an honest hidden peer evicted.

**Cost.** None.

**Test.** `TestAStreamWithAUsedNumberIsChargedToo` and `TestFramesOfOneByteAreChargedForWhatTheyTake` in `internal/transport/p2p`.
