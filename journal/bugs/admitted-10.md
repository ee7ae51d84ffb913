# admitted-10: A hidden peer whose clock was ahead got no relay

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With a clock over 15 minutes ahead, every reservation failed as expired, and the log said that no relay had room.

**Cause.** libp2p's `Reserve` compares the relay's date with the local clock.

**Fix.** The peer sends the request and reads the status itself, and ignores the date. It renews its places every ten seconds in any case.

**Cost.** None.

**Test.** `TestAHiddenPeerWhoseClockIsAheadGetsAPlaceOnARelay` in `internal/transport/p2p`.
