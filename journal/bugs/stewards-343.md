# stewards-343: A peer's dashboard did not follow the council

Status: fixed.

**Found by.** An independent test of the council, on the real programs. Listed as `council/7`.

**How it showed.** After every steward had moved, a peer's dashboard called a sound network degraded, and `status` in its home exited with 4. That broke P70 and P77.

**Cause.** The dashboard's reader started from the peer's genesis file, which the peer never brought up to date.

**Fix.** A peer saves successions in its genesis file, as a steward does, and is the first seed of its own dashboard. `writers` asks the peers that it knows when no steward answers, as `grant` does.

**Cost.** None.

**Test.** `TestAPeersHomeAndDashboardFollowTheCouncil` in `internal/steward`.
