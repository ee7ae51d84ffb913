# archive-7300: a grant revived a void order that its key had restated

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A writer's `cancel --by` restated the owner's prune. The writer was revoked, `orders` showed the prune as void, and a new grant within the stamp's delay let `gc` carry it out.

**Cause.** `Sweep.Disown` looked only at who had given an order, and not at who had restated it.

**Fix.** An order keeps all the keys that it rests on, and `Disown` goes by those.

**Cost.** None.

**Tests.** `TestAGrantRevivesNoOrderThatItsKeyHasRestated`.
