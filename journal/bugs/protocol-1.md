# protocol-1: A write was called saved when only one honest member had its proof

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Two liars each acknowledged one publication twice while four honest members were busy. The write returned as saved, and a strict read then gave the older revision as fresh.

**Cause.** A round counted answers, and not members. Every attempt sent the same request, so a late "missing" from the first attempt had a member asked, and counted, a second time in the next.

**Fix.** Every round of a write now counts a set of seats (`seats.Set`), takes one answer for each request, and makes new requests for each attempt.

**Cost.** None.

**Test.** `TestAMembersAcknowledgementCountsOnlyOnce` in `internal/protocol/client/quorum`.
