# transport-200: If a write's dial hangs, a dead connection can keep it from a live one

Status: open. It is what [transport-190](transport-190.md) has left. No fix has been tried.

**How it showed.** In tests. A writer had two libp2p connections to a member, the newer had died unnoticed, and a dial to the member's address never completed. Writes to that member failed for 16 to 26 s, and then got through on the older connection.

**Cause.** When its own dial has failed, a write takes the connection that libp2p chooses, even though the probe of that one was not answered. It stays there until the transport has found the connection dead.

**Fix.** None yet. A fix would close a connection that has failed the probe, without closing one that is only slow.

**Cost.** None.

**Test.** `TestAWriteWhoseDialHangsFindsTheLiveOneOfTwoConnections` in `internal/transport`. It goes by the clock, as the transport's timeouts do.

**Meanwhile.** If a member cannot be dialled and one of two connections to it has died unnoticed, writes must do without that member for about half a minute; nothing is lost, so if one fails, read the block and write it again.
