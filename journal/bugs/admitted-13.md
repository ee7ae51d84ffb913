# admitted-13: A few of a gateway's writes could fail on a machine that was far short of processors

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A few of about 1,200 writes through gateways on slow lines were told "busy" or "too few members", while 35 clients and the network shared three cores of a busy machine. On one core we saw it at the first try: one write of 400 was refused as busy, and its gateway's other writes were all saved.

**Cause.** A write without a deadline fails in those two ways only when it has gone 10 s without progress. Time behind other calls that move is not meant to count, but it was excused only in the client's own queue. An overloaded member sheds some requests and serves others, and the client's throttle then holds back a share of its calls. Both pick by luck, so one write could lose for 10 s while all the others were saved. Reads had the same fault.

**Fix.** While a call is turned away or held back, its clock stands still for as long as that cohort sees the client's other calls of that kind through. If it serves none of them for 10 s, as on a machine that has all but stopped, the call still fails, and is meant to. We saw no "too few members" again, so we know only from the code that it too needs 10 s without progress.

On a single core the long test still fails, and no longer in this way. There the test's own process takes over 10 s between connecting to a gateway and sending its request (measured), and a gateway is meant to hang up on such a caller.

**Cost.** A call that a cohort always turns away, while it serves the client's others, waits for up to 15 minutes unless it has a timeout.

**Test.** `TestACallThatIsTurnedAwayWaitsOnlyWhileOthersOfItsKindAreServed` in `client`. `TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo` in `e2e/outside` is no longer marked with `-long`. Its mark had also hidden [transport-40](transport-40.md).
