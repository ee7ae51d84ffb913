# transport-26: A stranger could be its own relay, and so have an account for each of its identities

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A peer took a relayed caller from a stranger that it had never asked to relay. Since the fix for [transport-10](transport-10.md) each such caller has an account of its own, so one address could have many shares of every fair queue and pool.

**Cause.** That fix trusts the relay to bound the callers from one address, and libp2p lets any node act as the relay.

**Fix.** A peer takes callers only from a node that it has asked for a place, and has stayed connected to since. A relay that lies can still bring a hidden peer many callers, as it can keep all of them away.

**Cost.** None.

**Test.** `TestOnlyAChosenRelayMayBringCallers` in `internal/transport/p2p`.
