# transport-46: A node that spoke QUIC held 170 bytes for each byte that came in a frame of its own

Status: fixed. It was what was left of [transport-25](transport-25.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** One connection that sent 250,000 frames of one byte, on streams that were left unread, took 41 MB. A full window would take about 130 MB (calculated), and strangers could have 64 connections. A guide could lead any node or client to dial QUIC, which with narrow windows still came to about 180 MB.

**Cause.** QUIC's window counts bytes, and the library keeps each frame apart.

**Fix.** QUIC is gone. A host that is told to listen on it refuses to start, and a QUIC address is passed over when a node is dialled.

We looked for a way to keep it. libp2p lets us set a listener's window only by lending it a transport, and takes one only for the unspecified address. A window small enough to be safe, about 24 KB, would carry 1 MiB in nine seconds at a round trip of 200 ms. To count frames would need a QUIC transport of our own.

**Cost.** None for a user. Every command takes `host:port` and makes a TCP address of it, so only tests ever listened on QUIC, and only a liar's address could have been dialled by it. Records that name a QUIC address beside a TCP one are as good as before. The benchmark of cold reads no longer has QUIC to compare with.

**Test.** `TestStreamsThatAreLeftUnreadOnQUICTakeLittleMemory` and `TestAQUICAddressIsNotDialled` in `internal/transport/p2p`.
