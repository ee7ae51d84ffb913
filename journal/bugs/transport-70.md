# transport-70: A stranger could hold up all who reach a hidden peer by one relay

Status: fixed. It came with the fix for [transport-47](transport-47.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: a stranger kept opening circuits to a peer behind NAT that had a limit of 100 kB a second. A reader's every exchange by that relay then took up to 2.6 s, in place of a few milliseconds.

**Cause.** The relay opens a stream to the peer for each circuit, up to 40 a second. The peer had room to answer 24, and read nothing more from the relay while it waited.

**Fix.** The relays that a peer has chosen have an allowance beside the limit, for as many streams as the peer has handshakes. Honest relays keep within it.

**Cost.** Those short replies are not counted, like the handshakes that follow them. A lying relay can draw the answers to 100 streams a second beyond the limit.

**Test.** `TestAStrangersCircuitsDoNotStallAHiddenPeerThatHasALimit` in `internal/transport/p2p`.
