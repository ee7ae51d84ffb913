# protocol-8: One liar stopped all writes in a cohort with two distant members, by showing the writer its own bid

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With two honest members 120 ms away and the rest at 10 ms, a write made 83 bids in 10 s and failed.

**Cause.** One member's word that the write was outbid was enough to keep its patience from growing. The same word also kept it from hearing why the others refused, and from uploading again to members that lacked the bytes.

**Fix.** A round counts as lost to a rival only if more than f members show a higher bid. Otherwise it is handled like any other failed round. "Outbid" in answer to a request that holds no bid is a plain refusal.

**Cost.** A write that one or two members outbid, while others refuse it for another reason, takes one more round trip to try again.

**Test.** `TestOneLiarCannotMakeAWriterGiveUpOnDistantMembersForEver` in `internal/protocol/client/quorum`.
