# outside-42: A writer left a member that had moved out of all its writes for the rest of the term

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** After three peers had restarted at new ports, one cohort had a member that lacked revisions at every look for three minutes, under steady writes. The backlog rose at the rate of that cohort's writes and fell at each reconciliation, so repair was at work and the verdict was true.

**Cause.** A client asked the way again only when a call failed or the term changed, and writes succeed without one member. Since the fix for [protocol-15](protocol-15.md) a new term's route keeps a member's former address unless it answers at the new one during the very call that learns of the term, which on a busy machine it may not.

**Fix.** After a write that some member has not answered within a second, the client asks in the background where the members are, and waits for those that are said to be in two places.

**Cost.** About five more requests in each lease, for each cohort that a client writes to and that has a silent member.

**Test.** `TestASteadyWriterFindsAMemberThatHasMoved` in `e2e`. `TestWithThePublicTimersStopsCostNoWriteAndSilenceCostsLittle` in `e2e/outside` showed it.
