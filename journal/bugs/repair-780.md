# repair-780: A former holder that had no need to released the last copy on five receipts

Status: fixed.

**Found by.** An independent review of [repair-471](repair-471.md).

**How it showed.** In a test. While the two honest members were away, five gave true receipts. The holder released its copy, and they dropped theirs. That breaks P12.

**Cause.** Every holder stopped waiting for the last members, though only one that is leaving or short of room has to.

**Fix.** A holder that is staying, and has twice the room at which it would be full, keeps a stray until every member has answered for it. It goes on offering it. The waits are counted as before, so one that then leaves or needs the room does not wait again.

**Cost.** One member that gives no receipt keeps the strays on former holders' disks until they need the room, and can have them offered in every sweep. If it claims them, the cohort rereads a page of them once in each grace.

**Test.** `TestFiveBadMembersCannotTalkAHolderThatStaysOutOfTheLastCopy` and `TestALiarKeepsAHolderOnlyUntilItLeavesOrNeedsTheRoom` in `internal/protocol/repair`. The holders in that package's other tests count as leavers.
