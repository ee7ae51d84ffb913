# verdict-14: A peer with an empty store left before its seat was taken over

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With two members off, a third left before its successor had heard of the seat. The cohort got a gap, and the network was `damaged`.

**Cause.** The leaver waited only for its count of revisions to reach zero.

**Fix.** It also waits until it has no pending proposal, and until each cohort that it sat in has a term without it, which looks for no earlier member and is open at t members.

**Cost.** A leaver stays while a cohort of its own is incomplete, which can be until the write-off.

**Test.** `TestAMemberWithAnEmptyStoreDoesNotLeaveBeforeItsSeatIsTakenOver` in `e2e`.
