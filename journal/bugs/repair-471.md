# repair-471: Five bad members can have a holder that is leaving or short of room release the last copy, and then drop theirs

Status: a limit of [the threat model](../../docs/design.md#threat-model). Listed as `K2`.

**Found by.** It was admitted before, and had no test.

**How it showed.** While the two honest members are away, the five give true receipts. The holder releases its copy, and they drop theirs. That breaks P12.

**Cause.** A holder that is leaving or short of room waits for the other members only for eight sweeps, once five have given receipts.

**Fix.** None can exist while a holder ever releases a copy, as P58 needs it to. Bad members can keep the bytes, and so pass every test, until it has done so.
To wait for all seven would only raise the number from five to seven. It would also let one member that gives no receipt keep every leaver for ever, which is within f.

Every holder used to have this bug. One that is not leaving now [keeps its copy](../release.md#the-last-members) until it has seven receipts or needs the room.
A first build of that, in `2b52992b`, was taken out, since the simulator required every former holder to release its strays once the faults had stopped, and 16 seeds of 200 failed. The simulator now asks that of a holder whose cohort has a liar only once it is short of room, and forbids it before.

**Cost.** One member that gives no receipt keeps its cohort's strays on the former holders' disks until those have under a fifth of their room left.

**Test.** `TestFiveBadMembersCannotTalkALeaverOutOfTheLastCopy` in `internal/protocol/peer/repair` is marked. `TestFiveBadMembersCannotTalkAHolderOutOfTheLastCopy` passes.
