# archive-94: `move` with the wrong key exited with 0, and moved nothing

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** An owner registered a new home without first copying `identity.key` into it. `move` then said that all 0 blocks were in the new network, and exited with 0, upon which the guide lets the old peers be deleted.

**Cause.** `register` had made the home a new key, and the old network truly had nothing of that collection.

**Fix.** A move that finds nothing exits with 3, and says to check the key and the old genesis.

**Cost.** The move of a collection that really is empty exits with 3 too.

**Test.** `TestAMoveWithAnotherKeyDoesNotSucceed` in `e2e/outside`.
