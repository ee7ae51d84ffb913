# outside-151: Peers that listen on both IPv4 and IPv6 can put themselves and others out of reach of IPv4

Status: fixed. The first fix did not work on the real programs, and [transport-220](transport-220.md) finished it. It leaves [transport-210](transport-210.md).

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** All seven members of a cohort listened on both families. Three were at homes with NAT for IPv4 and an open IPv6 address. Two of those logged that others could reach them directly, and took no relay. The third had one relay by its IPv6 address, and the other by a stale one ([outside-150](outside-150.md)). A client with only IPv4 reached four members, so its writes and strict reads were refused. A client with both families was served. No answer was wrong, but P64 is broken.

**Cause.** A survey has one verdict, for the family of whichever connection it happens to use, so a peer that is public on IPv6 never learns that it is hidden on IPv4. A hidden peer announces only the first address of each relay, which is the one that the relay's own survey found.

**Fix.** The survey is now about IPv4 wherever that can be had. A node gives IPv4 a head start of 250 ms when it dials through libp2p, and a peer turns last to those that only IPv6 would reach, both for a survey and for a relay. A hidden peer announces each relay by an address of each family, and its own public IPv6 addresses as well, so that readers who have only IPv6 keep their way to it. A probe waits until AutoNAT has heard whom it may ask; without that, a few surveys in a thousand on loopback passed over a neighbour that had IPv4.

**Cost.** A home with NAT for IPv4 and an open IPv6 address now takes two relays, and so gets no datagrams, like any other hidden peer. If its IPv6 address is closed, a caller who has IPv6 tries that for half a second before the relays. A dial that only IPv6 completes can take 250 ms longer. A survey that finds nobody whom AutoNAT may ask takes up to three seconds longer. The verdict can still be about IPv6 if fewer than two of the peers that are asked answer over IPv4, and then a peer would not find two relays on IPv4 among them either.

**Test.** `TestAPeerThatIsOpenOnlyOnIPv6IsReachedOverBothFamilies` and `TestAReaderWithOnlyIPv4ReachesAHiddenPeerWhoseRelayHasIPv6Too` in `internal/transport/p2p`. The case was also run again in network namespaces, with the transport alone: three public hosts, and three homes with NAT for IPv4 and routed IPv6. A caller with only IPv4 reached three of them before the fix, and all six after it. One with only IPv6 reached all six both times.
