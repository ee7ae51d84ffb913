# transport-230: A stream on a dead connection keeps a write from a live one for ten seconds

Status: fixed.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** Two members were down, and a gateway had two connections to a third, of which one had gone silent. Its first write was refused after 11 s. Not a byte had gone over the live connection.

**Cause.** A write first asks for permits, on the stream that an earlier read has left open. That stream's connection is doubted only after ten seconds, which is all the time that the write has.

**Fix.** When a call times out on a stream that has been silent for a second, all the connections to that node are probed. If another answers first, new streams go on it for a minute. Nothing is closed, since the first may only be slow.

**Cost.** One probe on each connection. The write still waits five seconds for its first request to time out.

**Test.** `TestAnOpenStreamOnADeadConnectionGivesWayToALiveOne` in `internal/transport`. It goes by the clock, as the transport's timeouts do.
