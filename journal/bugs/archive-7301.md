# archive-7301: members went by an order that was listed as void

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After `cancel --since --recovery-key` and `replace-owner`, a plain `prune` erased at once on the strength of the old owner's void order.

**Cause.** Members judge a restated order by its last signer alone. That can be the recovery key, which is never revoked, or the owner, after a writer that is revoked later.

**Fix.** Such a cancel marks what it restates as void. See [the decision](../giving-orders.md#keeping-an-order-void).

**Cost.** The owner has to give those orders again.

**Tests.** `TestMembersGoByNoOrderThatIsListedAsVoid`.
