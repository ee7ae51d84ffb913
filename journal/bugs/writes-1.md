# writes-1: Two liars could keep a write from ever getting above an honest member's pending proposal

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. One honest member had a proposal from a writer whose clock was an hour ahead, and two liars refused every bid with a very low one. The write ran out of time.

**Cause.** A write passed over the f highest bids that it was shown, so it went by what the liars showed.

**Fix.** It goes above every bid that members would take now, which protocol-3's fix makes safe.

**Cost.** A liar and a writer can raise a block's seq to 2⁶² for the rest of a term, which costs other writers a round trip.

**Test.** `TestLiarsLowBidsCannotHideAnHonestMembersHighOne` in `internal/protocol/client/quorum`.
