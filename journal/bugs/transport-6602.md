# transport-6602: A gateway shunned TCP to a member that had lost UDP

Status: fixed.

**Found by.** An independent test on real processes.

**How it showed.** With two members dead and UDP to a third dropped, every PUT through a running gateway got 503 for two minutes, while a new command saved its put. That breaks N69, P19 and P81.

**Cause.** As in [transport-6600](transport-6600.md), a path that had worked in the last two minutes was never given up while others answered.

**Fix.** The same: see [the design](../lost-udp.md).

**Cost.** The first call that needs such a member waits about 4.5 s. A caller sends a dead member a few probes, and dials it after 4.5 s and then ever more seldom.

**Test.** `TestANodeThatLosesUDPIsReachedByStreamWhileOthersAnswer` in `internal/transport`, and `TestADeadMemberIsDialledSeldomAndKeepsItsPathUntilAStreamIsAnswered` in `internal/transport/datagram`.
