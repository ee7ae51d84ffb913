# transport-25: A node that listens on QUIC holds 750 KB for each connection of a stranger's

Status: fixed. It was what was left of [admitted-3](admitted-3.md).

**How it showed.** A node that was told to listen on QUIC took in 149 MiB from 200 connections whose streams it left unread. One address could open a thousand. Any node also kept as many connections as it was led to dial at QUIC addresses.

**Cause.** QUIC takes in a window for each connection whether or not it is read, and no pool counted that. The window could grow to 15 MB if the stream was read at first.

**Fix.** No window grows. QUIC's connections have pools of their own: 64 places for strangers who call, 16 with windows of 64 KB for strangers whom the node calls, and as many for known nodes. The connection that moves least makes way for a new one. A caller must prove its address, and its handshake is rationed before it begins.

**Cost.** A QUIC connection takes a round trip more to open, and in each round trip carries at most 768 KB of requests and 48 KB of a stream's replies. A crowd that comes by QUIC evicts itself; TCP is not touched. The bound is on the streams' bytes, and the library takes far more memory for bytes that come in very small frames ([transport-46](transport-46.md)).

**Test.** `TestStreamsThatAreLeftUnreadOnQUICTakeLittleMemory` and `TestIdleQUICConnectionsMakeWayInBothDirections` in `internal/transport/p2p`.
