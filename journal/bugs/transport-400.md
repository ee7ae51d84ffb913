# transport-400: A node that is closed on a starved machine can panic in a dial

Status: fixed.

**Found by.** A rehearsal on starved cores, in [the work that was set aside](../set-aside.md).

**How it showed.** libp2p panicked as a host was closed.

**Cause.** The swarm must not be closed while it chooses the addresses of a direct dial, so `Close` waits for such dials. But their timeout abandoned them, and `Close` then had nothing to wait for.

**Fix.** Only each address has a short timeout.

**Cost.** A dial with many dead addresses can take longer to fail.

**Test.** `TestHostClosesSafelyWhileADialIsStalled` in `internal/transport/p2p`.
