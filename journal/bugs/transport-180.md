# transport-180: On a slow line, a dead connection could stop writes to a member for twenty seconds

Status: fixed.

**Found by.** A test of the fix of [transport-160](transport-160.md). Who made that test was not recorded.

**How it showed.** In a test of the fix of [transport-160](transport-160.md). A client had a libp2p connection to a member, which had died unnoticed, as when a router forgets it. With a handshake of 1.2 s, a small write then failed four times, and got through after 23 s. With no such connection it took 2.5 s.

**Cause.** A write gave its own dial only one second if there was a libp2p connection, whether or not that still worked. It then used the dead one until the transport had found it out.

**Fix.** After that second, the write opens a stream on the connection, and gives up its dial only when the other end has answered there. Otherwise the dial has its five seconds, as it does with no connection.

**Cost.** A mute false address costs a write one second and one round trip.

**Test.** `TestAWriteDoesNotGiveUpASlowDialForADeadConnection` in `internal/transport`.
