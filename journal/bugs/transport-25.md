# transport-25: A node that listens on QUIC holds 750 KB for each connection of a stranger's

Status: open. It is what is left of [admitted-3](admitted-3.md).

**How it showed.** A node that was told to listen on QUIC took in 149 MiB from 200 connections whose streams it left unread. One address may open a thousand.

**Cause.** QUIC takes in a window for each connection whether or not it is read, and no pool counts that. The window can grow to 15 MB if the stream is read at first.

**Fix.** None yet. libp2p neither lets us set the first window nor says how full it is. To charge every connection for a whole window would leave room for about 40, and strangers could then keep honest callers out.

**Cost.** None.

**Test.** `TestStreamsThatAreLeftUnreadOnQUICTakeLittleMemory` in `internal/transport/p2p`, marked as expected to fail.

**Meanwhile.** A stranger can use up the memory of a node that you have given a `quic-v1` address to listen on; keep to TCP addresses, which are the default.
