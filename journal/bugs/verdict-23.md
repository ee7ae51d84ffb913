# verdict-23: A backup passed for a crash if one steward lied, and another had missed its last heartbeats

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** With the fourth steward slow, only one of the three that answered remembered the higher mark, and the restored store kept its id.

**Cause.** One steward's word could not count, or a liar could have made every peer give up its store.

**Fix.** A peer signs the mark in its heartbeats, and a steward shows that signature when it has heard a higher mark. Nobody can forge it, so one steward is enough. Stewards keep the signatures only in memory, so after a steward's restart its word counts as before.

**Cost.** A heartbeat is 64 bytes longer, in version 4 of the protocol, and a peer signs once for each heartbeat in which its store has grown.

**Test.** `TestOneStewardThatShowsThePeersOwnSignatureGivesABackupAway` in `internal/protocol/peer/membership`.
