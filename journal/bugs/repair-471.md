# repair-471: Five bad members can have a former holder release the last copy, and then drop theirs

Status: open. Listed as `K2`.

**Found by.** It was admitted before, and had no test.

**How it showed.** While the two honest members are away, the five give true receipts. The holder releases its copy, and they drop theirs. That breaks P12.

**Cause.** A holder waits for the other members only for a while, once five have given receipts.

**Fix.** None has been tried. A holder that waited for all seven could be kept from releasing by one liar.

**Cost.** None.

**Test.** `TestFiveBadMembersCannotTalkAHolderOutOfTheLastCopy` in `internal/protocol/repair`.
