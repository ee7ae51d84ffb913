# verdict-8: Requests of the control class went round `--max-bandwidth`

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A stranger that wrapped its requests for proofs in `Urgent` made a peer send 190 times its limit.

**Cause.** The shaper went by a list of the requests whose replies are long, and let every other reply pass whatever its length.

**Fix.** `Urgent` and `ListPending` wait for the uplink: with small blocks if the node knows their sender, and otherwise with repair. The list no longer decides alone. A reply of any kind that turns out long is refused while the node is a second behind, but for a known node's heartbeat, and a short reply counts by its length.

**Cost.** A handover can wait for a full uplink, and longer if its new member is not yet known to the old one.

**Test.** `TestAStrangerCannotTakeAPeerOverItsBandwidth` in `e2e`, and `TestNoKindOfRequestGetsRoundTheLimit` in `internal/transport`.
