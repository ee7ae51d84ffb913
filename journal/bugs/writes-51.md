# writes-51: One write that found too few members could spend much of a quota, and a few could shut out an owner's deletes

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test with no liar. Two members were down and a third could not write, so each try got four votes. In its ten seconds one write left nine copies of its bytes at each of the four, and thirty if three members failed at once. All were charged until they were pruned. At a spent quota of 1 MB, five such deletes used up the 130 tombstones that members let pass, and the owner's deletes were then refused for a minute, though the cohort was well again.

**Cause.** Every try was a new proposal at a new revision, even if nobody had outbid the last. Members must keep each one, since it may yet be proven.

**Fix.** A write whose own proposal has got some votes, and has failed only for want of members, sends the same one again while the term lasts. To a member that is no different from a request that was delayed on its way, and a second vote on it adds nothing. A write that is outbid or turned away as busy still makes a new proposal. Liars that show an old bid can bring that about if a third member fails too, and the waits of [store-7](store-7.md) remain for that.

**Cost.** If a rival has got ahead meanwhile, the write takes one more round to find that out. A member whose own count of a quota has no room for a second copy still refuses the repeat, as it did a new proposal.

**Test.** `TestAWriteThatLacksOnlyMembersDoesNotSpendAQuota` in `internal/protocol/client/quorum`.
