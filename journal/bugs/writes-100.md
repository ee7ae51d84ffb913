# writes-100: A write that waited for a term did not make the members that were behind hurry

Status: fixed.

**Found by.** CI, in `TestOrderlyRestartsAndShutdownsCostNoWrite`.

**How it showed.** While peers restarted in turn, writes to one cohort failed after ten seconds, with four members open. Two more were taking over at the pace of repair all that time. On a busy machine that test failed in 8 of 10 runs after the fix of [outside-200](outside-200.md), and in one of three with that fix taken out, so the fault is older.

**Cause.** A member that is far behind hurries only while writers ask it for the term. A write that had its permit, or was proven already, waited by sending queries, which a member takes for a reader's. A trace showed both members at "no writer waits" throughout.

**Fix.** A write that is waiting also asks for a permit of each member that says that it has yet to open the term.

**Cost.** One more short request to such a member at each turn.

**Test.** `TestAProvenWriteThatWaitsForATermHasTheMembersThatAreBehindHurry` in `internal/protocol/client/quorum`.
