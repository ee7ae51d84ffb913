# protocol-15: Liars could give a client false addresses for honest members

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** One guide that answered first, or two lying members, left a client with addresses at which nobody answered. Its writes and logs failed, and its reads were stale.

**Cause.** A search ended at the first genuine charter, with whatever addresses came with it. Only an answer to `Locate` counted as finding a member, and only within one search, so two votes could replace an address that worked. A call kept to the addresses that it began with.

**Fix.** A search ends only when more than f members or stewards have shown the route, and it has waited for the members that are said to be in two places. Any answer shows where a member is. A route remembers that, and gives up such an address only for another at which the member has answered. A call takes up the better address at once, and a log asks where the members answered its read.

**Cost.** A write with no route waits for three members where it waited for one, and takes a round trip more if a guide shows the charter itself.

**Test.** `TestOneFalseGuideOfFiveCannotStopAWrite`, `TestOneFalseGuideOfFiveCannotStopALog`, `TestTwoLiarsCannotSpoilAWritersAddressesOfTheOtherFive` and `TestTwoLiarsCannotKeepAReaderFromTheOtherFive` in `internal/protocol/client/quorum`.
