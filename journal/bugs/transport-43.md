# transport-43: One stranger could use up the handshakes of all who call a hidden peer

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A stranger opened and closed a thousand circuits to a hidden peer, and each cost that peer a handshake. It could spend them faster still by asking over one circuit to be dialled back, which also had the peer dial its relay.

**Cause.** A hidden peer sees only its relay's address, so all of its callers draw on one ration. The relay sees their own addresses, and bounded only the circuits that were open at once.

**Fix.** A relay shares out 40 new circuits a second to each hidden peer, first to the addresses that have had fewest. Two relays then stay within the peer's ration. A relayed caller is not dialled back.

**Cost.** After a burst of 200, a crowd gets at most 40 new circuits a second through each relay.

**Test.** `TestOneRelayedCallerCannotUseUpAHiddenPeersHandshakes` and `TestARelayedCallerIsNotDialledBack` in `internal/transport/p2p`.
