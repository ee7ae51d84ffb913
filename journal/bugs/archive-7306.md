# archive-7306: `cancel --recovery-key` could erase with no wait

Status: fixed.

**Found by.** Reading the code.

**How it showed.** A member that showed a vote for an old erasure made the cancel carry out an order that had not waited.

**Cause.** A cancel finishes a begun erasure, and left it to the members to refuse one that is early. They refuse the recovery key nothing.

**Fix.** With that key, it goes only as far as the orders are due.

**Cost.** None.

**Tests.** `TestTheRecoveryKeyFinishesNoErasureThatIsNotDue`.
