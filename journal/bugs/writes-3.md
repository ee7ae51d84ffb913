# writes-3: A peer could take over a term before it had an honest steward's list of writers

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** By reading, and then in a test. After a restart, a lying steward's old entry made a revoked writer pass for allowed during the handover. A running peer could also open a term without a revocation that came before its charter.

**Cause.** Only leases waited for the registry, and only for the first copy of it.

**Fix.** A handover begins only once the peer has followed more stewards than can be lying as far as their registries had got when they listed the seat.

**Cost.** A handover that begins just after the registry has changed starts 50 ms or so later.

**Test.** `TestNoHandoverBeginsBeforeAnHonestStewardsRegistryIsKnown` in `internal/protocol/peer/membership`.
