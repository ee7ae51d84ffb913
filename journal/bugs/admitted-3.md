# admitted-3: One stranger could make a node hold 20 MB for each connection

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With 48 connections from one address, a peer's memory went from 56 to 1,051 MiB.

**Cause.** Yamux takes in 256 KB for each of a connection's 80 streams whether or not they are read, and no pool counted that. A stream could also name unknown protocols without end.

**Fix.** A stream may spend 256 bytes on naming its protocol. The bytes that yamux holds unread are counted as its frames pass, and are charged to a pool of 32 MiB for strangers and as much for known nodes. A connection that finds no room is left unread, and the most stalled are closed. With a pool of 64 MiB and frames of 64 KB the test failed now and then, at up to 117 MiB, and most of that was frames that waited to be sent. Frames now have 16 KB, and thirty runs held 25 to 53 MiB.

**Cost.** A little work for each frame, and four times as many frames in a long message on a stream. QUIC had the same fault, and is [no longer spoken](transport-25.md). [transport-21](transport-21.md) closed two ways round the count.

**Test.** `TestAStrangersUnreadStreamsTakeLittleMemory` and `TestAcceptedStreamsThatAreLeftUnreadTakeLittleMemory` in `internal/transport/p2p`.
