# outside-151: Peers that listen on both IPv4 and IPv6 can put themselves and others out of reach of IPv4

Status: open. No fix was pushed. Preferring IPv4 for a relay would strand the readers who have only IPv6, and taking every verdict over IPv6 for "hidden" would put public peers behind relays. A sound fix surveys and relays for each family apart, which is a new mechanism.

**How it showed.** All seven members of a cohort listened on both families. Three were at homes with NAT for IPv4 and an open IPv6 address. Two of those logged that others could reach them directly, and took no relay. The third had one relay by its IPv6 address, and the other by a stale one ([outside-150](outside-150.md)). A client with only IPv4 reached four members, so its writes and strict reads were refused. A client with both families was served. No answer was wrong, but P64 is broken.

**Cause.** A survey has one verdict, for the family of whichever connection it happens to use, so a peer that is public on IPv6 never learns that it is hidden on IPv4. A hidden peer announces only the first address of each relay, which is the one that the relay's own survey found.

**Meanwhile.** It hits clients and peers that lack IPv6, once some peers are given an IPv6 address in `--listen`, which the default has not; where anybody lacks IPv6, have every peer listen on IPv4 alone.

**Cost.** None.

**Test.** `TestAReaderWithOnlyIPv4ReachesAHiddenPeerWhoseRelayHasIPv6Too` in `internal/transport/p2p`, which is marked as expected to fail. It shows the relay's half. The survey's half needs a NAT beside an IPv6 route, and was seen only in that check.
