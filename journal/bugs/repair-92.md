# repair-92: A block's lost races held up a release, and so a leave, by a sweep for every 512

Status: fixed.

**Found by.** An independent review of the fix of [repair-20](repair-20.md).

**How it showed.** In a test of the fix for [repair-20](repair-20.md). With 2,561 lost races on a block, a former member took five more sweeps to become empty. With the public timers a sweep is five minutes.

**Cause.** A sweep settled only a block's 512 highest proposals. The rest used to expire long before, but are now kept until the block's revisions are released, and after that nothing supersedes them.

**Fix.** A sweep goes through all of a block's proposals.

**Cost.** None. Since [repair-150](repair-150.md), lost races go in the same sweep as the revisions of their block.

**Test.** `TestManyLostRacesDoNotHoldUpARelease` in `internal/protocol/peer/repair`.
