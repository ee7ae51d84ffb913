# archive-2: `move` counted members with emptied disks as having answered

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Five members were wiped while the stewards were gone, and the two holders were switched off. The move said that all 0 blocks were in the new network.

**Cause.** A member was counted by its id, whatever had become of its store.

**Fix.** Each page names the store that it was read from, and leaves out a seat under which that store has lost a record. A member counts only if every page has the store that the charter names. The move names each member that falls short.

**Cost.** `Salvaged` has new fields, in version 4 of the protocol.

**Test.** `TestMoveDoesNotTakeEmptiedMembersForTheWholeCohort` and `TestMoveDoesNotTakeEmptiedMembersAndOneThatMissedAWriteForTheWholeCohort` in `e2e/outside`.
