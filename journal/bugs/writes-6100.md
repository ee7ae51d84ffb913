# writes-6100: `revoke` signed a thief's last deletes as the owner's

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A writer deleted 1,500 blocks while it was revoked. Some deletes were listed as the owner's and in force, `cancel --by` passed over them, and `gc` erased the blocks.

**Cause.** A conditional write finishes what is pending, and signs it anew. Only changes that need the right to prune were disarmed, and a plain delete is an order too. A stripped cancel or fence also became a plain delete.

**Fix.** `write.adopt` marks as void every order whose signer or fields it changes, and names its giver in the id. `Client.Fence` writes a tombstone that orders nothing. See [the decision](../giving-orders.md).

**Cost.** A delete that another key has finished erases nothing until it is given again.

**Tests.** `TestARevokedKeysDeletesStayItsOwnAndVoid` in `e2e`.
