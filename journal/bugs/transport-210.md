# transport-210: A peer that is open on IPv4 and closed on IPv6 is out of reach of those who have only IPv6

Status: open. The fix of [outside-151](outside-151.md) brought it, and stays, because that bug shut out callers who have only IPv4, and they are far more common.

**Found by.** The work on outside-151.

**How it showed.** In a test, a peer could be dialled only on IPv4, and its neighbours listened on both families. It found that it was public and took no relay, so a reader with only IPv6 did not reach it. Before, it took relays by their IPv6 addresses, and it was the reader with only IPv4 that did not reach it. No answer is wrong.

**Cause.** A survey has one verdict, which is about IPv4 wherever that can be had.

**Fix.** None. It needs a survey and a verdict for each family. A peer that announces a relay also gets no datagrams and relays for nobody, so all its callers on IPv4 would pay for the few without it.

That last part could be mended, by counting a peer as hidden only if its first address is a relay's. The rest of the price would stay. A peer listens only on IPv4 by default, so nearly every public peer would take places on relays.
A relay has eight, and only those that are open on both families would do. With one place each, they are all taken unless more than one public peer in nine is such a relay, and hidden peers need the same places.
A relayed address is about 110 bytes, so one each would double the directory (calculated). Signed addresses change none of this.

**Cost.** None.

**Test.** `TestAPeerThatIsOpenOnlyOnIPv4IsReachedOverBothFamilies` in `internal/transport/p2p`, which is marked as expected to fail.

**Meanwhile.** It hits only clients and peers that have no IPv4; if there are any, have every public peer listen on both families, and open its port on both.
