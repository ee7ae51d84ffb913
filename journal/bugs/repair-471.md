# repair-471: Five bad members can have a former holder release the last copy, and then drop theirs

Status: open. Listed as `K2`.

**Found by.** It was admitted before, and had no test.

**How it showed.** While the two honest members are away, the five give true receipts. The holder releases its copy, and they drop theirs. That breaks P12.

**Cause.** A holder waits for the other members only for a while, once five have given receipts.

**Fix.** None can exist while a holder ever releases a copy, as P58 needs it to. Bad members can keep the bytes, and so pass every test, until it has done so.
To wait for all seven would only raise the number from five to seven. It would also let one member that gives no receipt keep every leaver for ever, which is within f.
An independent review found that this holds, but named a partial cure: a holder that is not leaving could keep its copy until it has seven receipts or needs the room.

That was built in `2b52992b`, and taken out. It kept the last copy in this bug's case. But one member that gives no receipt, which is within f, then kept every stray of its cohort on the former holders' disks until those were nearly full, and could have them offered again in every sweep.
The simulator requires every former holder to release its strays once the faults have stopped, and 16 seeds of 200 in `TestPromisesHoldUnderEverySeed` failed that. The cure needs that rule to be eased, and does nothing for a leaver.

**Cost.** None.

**Test.** `TestFiveBadMembersCannotTalkAHolderOutOfTheLastCopy` in `internal/protocol/repair`.
