# transport-6: One member that answered slowly stopped its neighbours' audits of everybody

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** While one member sent five fragments a second, another withheld for two minutes and was not reported.

**Cause.** Audits run one at a time, and `rpc.Call` waited for as long as the transport did, which is 15 minutes while 2 KB a second come. The other side chooses how long its reply is.

**Fix.** `rpc.Call` and `rpc.Bound` end a call once it has taken as long as the request and an honest reply would at 2 KB a second. That covers audits, offers, stamps and hearings, and reconcile, fetch and release use bounded links. An overrun counts against a member as silence does. Before an accusation the auditor asks for one order to prune, and no longer pulls the whole seat.

**Cost.** A call of repair that really moves at under 2 KB a second fails, and is made again later.

**Test.** `TestOneMembersTrickleDoesNotStopAuditsOfTheOthers` in `e2e`, and `TestAMemberThatTricklesHoldsUpNoRoundOfRepairForLong` in `internal/protocol/peer/repair`.
