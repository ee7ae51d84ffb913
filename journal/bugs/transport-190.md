# transport-190: A write could give up a slow dial for a dead connection, because another connection answered

Status: fixed. It is what [transport-180](transport-180.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test, a writer had two libp2p connections to a member, and the newer had died unnoticed. With a handshake of 1.3 s, the write had no reply in 20 s. With four dead connections, the probing went on for 20 s after the dial had ended.

**Cause.** The writer probed each connection in turn, and gave up its dial if any answered. But libp2p then chose the connection by its own rule.

**Fix.** There is one probe, and libp2p chooses its connection by the rule that it will use for the write.

**Cost.** None.

**Test.** `TestAWriteDoesNotGiveUpASlowDialBecauseAnotherConnectionAnswers` in `internal/transport`.
