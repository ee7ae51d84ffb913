# outside-44: An owner over its quota could be refused its deletes for a while

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In one run of the mixed load with mass losses, 87 deletes of a block that the cohort had lost were refused for the quota, with the advice to try again in 44 s.

**Cause.** A tombstone that frees nothing at a member may overdraw the quota by a bounded amount. The member measured that amount as the growth of the whole collection in its store, since it first refused a write in that seat. So repair after a loss, writes in its other seats, and deletes of live blocks all used the allowance up, though no such tombstone had passed.

**Fix.** The member counts the tombstones that it has let pass for nothing, and refuses one only if their number and the collection's growth are both over the allowance. They are charged to the collection as before. Only signed proposals are counted, so a stranger cannot use the number up.

**Cost.** A member remembers up to 256 such tombstones for each seat and collection that has no room. It checks a proposal's signature before it refuses it for the quota, or for its writer.

**Test.** `TestWhatRepairBringsDoesNotUseUpAnOwnersDeletes` in `internal/protocol/peer/quota`, `TestAStrangerCannotUseUpAnOwnersDeletes` in `internal/protocol/peer/cohort`, and `TestTheMixedLoadIsToldOfEveryGap` in `e2e/outside`, with `-long`.
