# repair-471: Five bad members can have a holder that is leaving or short of room release the last copy, and then drop theirs

Status: open. Listed as `K2`.

**Found by.** It was admitted before, and had no test.

**How it showed.** While the two honest members are away, the five give true receipts. The holder releases its copy, and they drop theirs. That breaks P12.

**Cause.** A holder waits for the other members only for a while, once five have given receipts.

**Fix.** None can exist while a holder ever releases a copy, as P58 needs it to. Bad members can keep the bytes, and so pass every test, until it has done so.
To wait for all seven would only raise the number from five to seven. It would also let one member that gives no receipt keep every leaver for ever, which is within f.
An independent review found that this holds, and named a cure for the holders that are staying and have room. That is built: see [repair-780](repair-780.md).

**Cost.** None.

**Test.** `TestFiveBadMembersCannotTalkAHolderOutOfTheLastCopy` in `internal/protocol/repair`.
