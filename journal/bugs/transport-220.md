# transport-220: A home that is called over IPv6 before its survey takes no relay for IPv4

Status: fixed.

**Found by.** An attempt to break the fix of [outside-151](outside-151.md), on the real programs.

**How it showed.** Seven peers listened on both families, and three of them were at homes with NAT for IPv4 and an open IPv6 address. After the homes were restarted, all three logged that others could reach them directly, over IPv6. A client with only IPv4 reached four members, so its writes and strict reads were refused, in four networks of four. No answer was wrong, but P64 was broken.

**Cause.** The fix of outside-151 put IPv4 first only in new dials. The members of a home's cohort call it over IPv6 before its first survey, and the survey then used those connections. That fix had been tried with the transport alone, where nobody called the homes first.

**Fix.** A peer that listens on IPv6 dials the IPv4 address of each node that it asks, even if it is connected to that node over IPv6, and hands the connection to libp2p. Both questions of a probe go on that connection. A peer that was found public on IPv6 also surveys again within ten seconds of learning of more peers with IPv4, and does not wait five minutes. None of this applies to a peer that listens on IPv4 alone, which is the default.

**Cost.** A peer that listens on IPv6 may hold a second connection to each node that it asks, until one of the two is idle, or for as long as that node is its relay. If an IPv4 address does not answer, the probe takes up to five seconds longer, and is about IPv6. [transport-210](transport-210.md) stays open.

**Test.** `TestAPeerThatWasCalledOverIPv6FirstIsReachedOverBothFamilies` and `TestAPeerThatIsPublicOnIPv6SurveysAgainOnceItCanOverIPv4` in `internal/transport/p2p`. The trial's case was run again on the real programs, with seeds by IPv6, by IPv4 and with none, and with three and five homes. Every home took relays, and the client with only IPv4 reached all seven members, before and after the restart.
