# repair-33: Five liars can take the last copy from a holder whose wait ends just as they are seated

Status: open. We tried a new wait for every term. That mends this, but one liar in a cohort that changes often then keeps a peer from ever leaving.

**How it showed.** A cohort was full for the whole of a holder's wait, and was replaced as that ended. Five of the new members gave receipts, and the holder dropped the last copy at its first try, while the two honest members were away.

**Cause.** Members who are seated during the wait of [repair-29](repair-29.md) get only the rest of it, which may be nothing.

**Fix.** None.

**Cost.** None.

**Test.** `TestAHolderWaitsForMembersWhoAreSeatedAsItsPatienceEnds` in `internal/protocol/repair`.

**Meanwhile.** It takes five lying members of one cohort, while the other two are away and a former member has the only copy; invite only people whom you know.
