# writes-14: Two liars could keep a write from members who are far away

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. Two liars gave false addresses for two members whose round trip was over a second, gave the write its permit, and refused to vote. The write ran out of time, though the far members answered every search at their true addresses.

**Cause.** As in sim-4, a search waits only so long for a member that is said to be in two places, and then goes by the votes. A write threw away the answers that came after that: in a pause, in a round or in the next search.

**Fix.** Wherever a call waits, a late answer to a search corrects the address of a member that has not answered where the route has it.

**Cost.** None.

**Test.** `TestAWriteTakesAFarMembersAnswerWheneverItComes` and `TestAWriteThrowsAwayNoAnswerOfAFarMember` in `internal/protocol/client/quorum`.
