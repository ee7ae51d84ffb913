# transport-230: A stream on a dead connection keeps a write from a live one for ten seconds

Status: open. It is what [transport-200](transport-200.md) has left. No fix has been tried.

**Found by.** The tester who attacked that fix, on the real programs.

**How it showed.** Two members were down, and a gateway had two connections to a third, of which one had gone silent. Its first write was refused after 11 s. Not a byte had gone over the live connection.

**Cause.** A write first asks for permits, on the stream that an earlier read has left open. That stream's connection is doubted only after ten seconds, which is all the time that the write has.

**Fix.** None yet. A fix would try the other connection sooner, without giving up one that is only slow.

**Cost.** None.

**Test.** `TestAnOpenStreamOnADeadConnectionGivesWayToALiveOne` in `internal/transport` is marked. It goes by the clock, as the transport's timeouts do.

**Meanwhile.** If two members are down just when a connection to a third has died unnoticed, one write can be refused; nothing was written, so write it again.
