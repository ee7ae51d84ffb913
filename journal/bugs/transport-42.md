# transport-42: Hole punching let a stranger get round the limit on connections, and aim packets at others

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A caller that named its address by a host name, or with its identity at the end, got a connection that held no place among the strangers'. One that named a QUIC address had the node send packets there for five seconds.

**Cause.** The gate knows such a dial by the address that the stranger named, and libp2p changes that address before it dials. A name can also stand for many addresses, where a stranger was meant to have one.

**Fix.** A hole is punched, and a caller is called back, only at an IP address and a TCP port.

**Cost.** None.

**Test.** `TestAStrangerCanHaveUsDialOnlyOnePlainAddress` in `internal/transport/p2p`.
