# transport-200: If a write's dial hangs, a dead connection can keep it from a live one

Status: fixed. It is what [transport-190](transport-190.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In tests. A writer had two libp2p connections to a member, the newer had died unnoticed, and a dial to the member's address never completed. Writes to that member failed for 16 to 26 s, and then got through on the older connection.

**Cause.** When its own dial has failed, a write takes the connection that libp2p chooses, even though the probe of that one was not answered. It stays there until the transport has found the connection dead.

**Fix.** The writer probes its connections to the member at once, up to the newest eight, and writes on the very one that answers first. A relayed one is probed a second after the others. The writer also does so when its dial is refused outright, if there are several to choose from. The probe closes no connection, and if none answers, the write takes the one that libp2p chooses, as before.

**Cost.** A write whose dial is refused, and which has several connections to choose from, waits a round trip for the probe. It waits a second more if only a relayed one answers, and five or six seconds if none does.

**Test.** `TestAWriteWhoseDialHangsFindsTheLiveOneOfTwoConnections` and `TestAWriteWhoseDialIsRefusedFindsTheLiveOneOfTwoConnections` in `internal/transport`.
