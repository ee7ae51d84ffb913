# verdict-102: After one late copy, `where` called every file lost that its sender alone held

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. One copy from a block's only holder was held up. The holder then answered at once, but the search found no holder for the rest of its life. That may be why a trial for [verdict-91](verdict-91.md) listed 9 files as lost.

**Cause.** [verdict-9](verdict-9.md) never asks a member again that has once been too slow, and took its silence to show that nobody held the block.

**Fix.** Such a member is asked after the others, if none of them holds the block. The block whose copy came too late is still listed as lost or out of reach.

**Cost.** A member that stays too slow costs 31 s or more for each block that nobody else holds. A liar could cost about that already, as [verdict-61](verdict-61.md) says.

**Test.** `TestAMemberThatWasOnceTooSlowIsAskedForWhatNobodyElseHolds` in `internal/protocol/client/survey`.
