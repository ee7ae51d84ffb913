# transport-6600: UDP that was lost at the stewards stopped all writes for two minutes

Status: fixed.

**Found by.** An independent test on real processes.

**How it showed.** A firewall began to drop UDP to the stewards, and passed TCP. Every lease ran out, and puts exited with 4 from 15 s to 130 s. That breaks N69, P19 and P81. With all four stewards behind it the bug was never released. With two, 73da3cd6 has it too.

**Cause.** A steward that had answered in the last two minutes was not dialled while any other node answered. That shows only that the caller's own line is sound.

**Fix.** A path on which a call is stuck is probed, and then tried by stream. See [the design](../lost-udp.md).

**Cost.** A steward that stalls for over 4 s is dialled by 100 to 333 peers a second. Beyond about 1,000 peers, some leases still lapse before their peers have had their turn, for up to two minutes.

**Test.** `TestANodeThatLosesUDPIsReachedByStreamWhileOthersAnswer` in `internal/transport`, and `TestALargeNetworkDialsAStalledStewardAtABoundedRate` in `internal/transport/datagram`.
