# outside-170: A peer behind NAT can announce a false address for a relay that works

Status: fixed. The fix of [outside-150](outside-150.md) had brought it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test, a hidden peer had a place on a relay, and its list of peers then gave that relay only at a dead address. It announced the dead one, and a reader did not reach it. It announced the true one at the first renewal after the list had dropped the false one. No answer is wrong.

**Cause.** A place is renewed over the connection that is open, so a new address is never tried. The list includes the peer's routes. As we read the code, a liar who is first to bring a new charter chooses that route's addresses until the stewards' are fetched, and a renewal, which comes every 10 s, must fall in that time. The relay must be in that cohort, and have no true entry in the list. The list takes 1,024 peers from the directory, so that needs a larger network, or a directory that lacks the relay.

**Fix.** While its connection with a relay is at an address that it has announced, the peer goes on announcing that one, beside any new one. To keep only the old one could have kept one that nobody else can reach.

**Cost.** None.

**Test.** `TestAFalseAddressDoesNotReplaceARelaysWorkingOne` in `internal/transport/p2p`. It gives the false list directly. No liar was run among real peers.
