# stewards-472: If every steward is restored from a backup or excused with `--without` while no running peer holds a later epoch, the ledger forgets what was agreed since, and an epoch can be signed twice

Status: fixed. Listed as `K3` and `K4`.

**Found by.** It was admitted before, and had no test.

**How it showed.** An invitation that was cancelled after the backups admits again, and nothing reports it. That breaks P72.

**Cause.** Only another steward, or an epoch that a running peer holds, gives a backup away. See [the decision](../one-history.md).

**Fix.** After a cold start the stewards [wait for half of the peers](../one-history.md#a-quorum-of-peers), and with none for their operators' `--without-peers`. A decision is reported as done only once two thirds of the peers hold its epoch.

**What was tried and thought before.** In part: running peers now hold an epoch for each cancellation and carried motion ([stewards-722](stewards-722.md)).

No rule can mend the case in which nobody who knows better can be heard, as in the test, which has no peer. Take two runs that are the same up to the backups. In one the stewards are then switched off. In the other they cancel an invitation, and are restored.
At the next start they have the same disks and get the same messages. P54 has them go on in the first run, so they go on in the second. An excused steward is one more who is not heard.

Some blocks still have no epoch, and so are forgotten though peers run: open votes, a raise of the level that waits for its epoch, any decision while it waits ([stewards-841](stewards-841.md)), and a peer's enrolment or leave that has changed no seat yet.

Peers that run `df229703` or `fb212bf2` refuse the message that lodges an epoch, so a decision may have no witness among them.

**Cost.** P54 is narrower: a power cut mends itself only once half of the peers are back. A block that has no epoch, such as an open vote, can still be forgotten.

**Test.** `TestACancelledInvitationStaysCancelledWhenStewardsAreRestored` in `internal/steward`.
