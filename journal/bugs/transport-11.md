# transport-11: Idle circuits from 64 addresses kept all readers off a relay

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A reader of a hidden peer was told "PERMISSION_DENIED" while 64 strangers each held one silent circuit.

**Cause.** The relay ousted only an account that had more circuits than the newcomer would. Idleness did not count.

**Fix.** The relay counts the bytes that each caller moves. In a tie, the circuit that has moved least makes way, if it is over two seconds old and moves under 4 KB a second.

**Cost.** A caller that was idle on a full relay must dial again.

**Test.** `TestIdleCircuitsMakeWayForAReader` in `internal/transport/p2p`.
