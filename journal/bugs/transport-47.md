# transport-47: What libp2p answers by itself took a peer far over its limit on bandwidth

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** One stranger, on one connection, had a peer with a limit of 100 kB a second send 2,258 kB a second by asking it to identify itself. Pings drew 753 kB, and the names of unknown protocols about 600 kB, both on streams and before the TLS handshake. Packet headers come on top of that.

**Cause.** Only our own replies and relayed bytes went through the shaper. The multiplexer and the negotiation of protocols answer by themselves, as often as they are asked.

**Fix.** A connection's frames are already followed, to count its memory. Now a ping also takes one of its account's short replies, and a new stream takes two, and the connection is not read on until there is room for them. Only one name is answered on a stream, and a connection that does not open by offering TLS is closed.

**Cost.** Under a declared limit a connection can wait for that room, and is closed if it has had none for 5 s. At the least limit, strangers together can open about 100 streams a second, and known nodes about 25. A stock libp2p node that offers another cipher first is turned away. Handshakes, and the acknowledgements of TCP and TLS, are still not counted.

**Test.** `TestWhatLibp2pAnswersByItselfKeepsToTheLimitOnBandwidth` in `internal/transport`.
