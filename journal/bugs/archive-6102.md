# archive-6102: void orders came back to life when their key got rights again

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A key was revoked and granted again before its deletes had stamps, or its home was made the owner. `gc` then erased the blocks.

**Cause.** Whether an order was void was inferred from the key's present rights and from dates.

**Fix.** `grant` and `replace-owner` first restate that key's void orders with the mark. An order that restates others is void once those are. See [the decision](../giving-orders.md#keeping-an-order-void).

**Cost.** A listing for each grant that gives rights, which is refused while a cohort is in doubt.

**Tests.** `TestAnOrderThatWasOnceVoidNeverErases`, `TestAnOwnersOrderIsVoidWithItsKeyWhoeverHasRestatedIt`, and `TestARevokedKeysDeletesStayItsOwnAndVoid` in `e2e`.
