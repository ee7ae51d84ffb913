# transport-160: A liar's false addresses could stop a gateway's writes for half a minute

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Once, in `TestTheMixedLoadAmidLiarsGetsNoWrongAnswer`, just after five peers had been paused. For 35 s two gateways got their permits from a cohort of seven honest members, but too few votes, while new clients wrote there. A liar outside the cohort was misdirecting. An owner's deletes failed so often that they used up the tries that a spent quota allows, and were then refused for a minute.

**Cause.** A call that goes by libp2p uses any connection that there is to the node, whatever address it is given. After a pause a client has such connections, since its datagrams went unanswered. So a member answered reads, searches and permits at a false address, and the client took that address for proven. But writes have connections of their own, and dialled it. The run kept no trace of the addresses, and six more runs did not repeat the failure, so we infer this from its pattern. The test below shows the fault itself.

**Fix.** If its own dial fails, a write uses the connection that reads use. An address at which a member answers reads thus serves for writes too. Once that connection has gone, both fail there, and the client searches again. While there is such a connection and it answers ([transport-180](transport-180.md)), the write's own dial gets one second and not five. An independent review found that with a mute address, 10 of 24 first writes otherwise ran out of time, and that with this change none did.

**Cost.** Where a handshake takes over a second, a write shares the connection of the reads, if there is one.

**Test.** `TestAWriteReachesANodeAtAnyAddressAtWhichAReadDoes` in `internal/transport`.
