# repair-24: A holder dropped the last copy after one try at offering it to the honest members

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Five members gave receipts for bytes that they need not keep. The two honest members were silent, closed, busy or slow when the grace ended, and the holder dropped its copies all the same. A former voter dropped its proposal in the same way.

**Cause.** Release waited for t members alone. The others were offered a page once, and only if they were open and answered at that moment.

**Fix.** After the grace, closed members are offered copies too, and nothing goes until every member has answered for it. A member that never does is given up after eight sweeps, or three more graces. Some such limit is needed, since f liars must not keep a peer from leaving. Within the grace, a holder goes on surveying while any member is silent or lacks a copy.

**Cost.** A silent, full or lying member puts off a release, and so `leave`, by eight sweeps, which is about 40 minutes with the public timers. A member that is in its handover when the grace ends may be sent bytes that it would have fetched.

**Test.** `TestAHolderOutwaitsHonestMembersThatCannotTakeItsCopyAtOnce`, `TestAHolderOutwaitsHonestMembersOnSlowLines` and `TestAFormerMemberOutwaitsSilentMembersBeforeItDropsAProposal` in `internal/protocol/peer/repair`.
