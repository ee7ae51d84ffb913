# outside-150: A peer behind NAT went on announcing the old address of a relay that had moved

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** In a check from outside, a hidden peer took a place on a relay, which then restarted at another address. The hidden peer announced the old address for the 80 s that the run still lasted, and a reader who could not use its other relay did not reach it. That breaks P64. It takes a connection with the moved relay before the next renewal: two later runs in which every relay moved did not meet it.

**Cause.** A hidden peer kept each relay's contact as it was when it chose that relay. A place is renewed by id, over any connection, so the renewals succeeded and the stale address was never replaced.

**Fix.** Before each renewal and each survey, a relay's contact is replaced with the one that the peer now knows. It stays as it is if the relay is not listed, or is still listed with the same addresses. These addresses come from the source that the first choice came from.

**Cost.** A false address in that list can now replace a true one for a while ([outside-170](outside-170.md)).

**Test.** `TestAHiddenPeerAnnouncesTheNewAddressOfARelayThatHasMoved` in `internal/transport/p2p`.
