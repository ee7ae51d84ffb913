# transport-46: A node that listens on QUIC holds 170 bytes for each byte that comes in a frame of its own

Status: open. It is what is left of [transport-25](transport-25.md).

**How it showed.** One connection that sent 250,000 frames of one byte, on streams that were left unread, took 41 MB. A full window would take about 130 MB (calculated), and strangers may have 64 connections.

**Cause.** QUIC's window counts bytes, and the library keeps each frame apart.

**Fix.** Connections that a node dials now have a window of 64 KB and 16 places, which bounds them at about 180 MB. So a node that does not listen on QUIC is safe. For those that it accepts, libp2p lets us neither set the window nor see the frames. To read every stream at once would not do, since frames behind a gap cannot be read. It needs a QUIC transport of our own, or a library that joins frames.

**Cost.** Replies by QUIC come at 48 KB in each round trip at most.

**Test.** `TestFramesOfOneByteFromQUICCallersHaveALowBound` in `internal/transport/p2p`, marked as expected to fail. `TestFramesOfOneByteOnQUICConnectionsThatWeDialHaveALowBound` shows the part that is fixed.

**Meanwhile.** A stranger can use up the memory of a node that you have given a `quic-v1` address to listen on; keep to TCP addresses, which are the default.
