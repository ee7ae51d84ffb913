# repair-50: A spent quota made honest members turn away the last copy of a saved revision

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in tests. A lone holder, who was no signer and whom no member knew, offered 24 MiB of a collection whose quota was spent. A member took 16, also after a write-off. When five members gave receipts and the other two turned a copy away like that, the holder dropped it after its wait. So five liars could have destroyed it.

**Cause.** A fix for [store-19](store-19.md) held proofs of earlier terms to the quota. It assumed that a handover brings all that was saved, which is so only with at most f liars and no write-off.

**Fix.** That fix is undone. A quota limits votes, and never the keeping of a valid proof.

**Cost.** [store-19](store-19.md) is open again.

**Test.** `TestALoneHoldersCopiesAreTakenThoughTheQuotaIsSpent` in `internal/protocol/peer/dispatch`.
