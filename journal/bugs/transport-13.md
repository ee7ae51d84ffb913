# transport-13: A relay's long address left a hidden peer unable to enrol

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The peer's enrolment did not decode: "length 325, limit 256".

**Cause.** The peer made its address from the relay's first, and nothing checked the length.

**Fix.** It takes the first of the relay's addresses that makes one short enough, and passes over a relay that has none.

**Cost.** None.

**Test.** `TestARelaysLongAddressDoesNotSpoilAHiddenPeersEnrolment` in `internal/transport/p2p`.
