# transport-15: A guide's false addresses held up streams to the true one

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** After a lying guide had named eight mute addresses for a member, a call to its true address timed out.

**Cause.** libp2p pools the addresses of one node, and dialled at most eight of them at once.

**Fix.** That limit is now the same as the one on all dials together, which is 160. Calls by datagram and direct streams never pooled addresses.

**Cost.** None. Liars who named 160 mute addresses could still delay a reader's dials, until [transport-24](transport-24.md) replaced both limits.

**Test.** `TestFalseAddressesDoNotHoldUpAStreamToTheRightOne` in `internal/transport`.
