# stewards-722: Restored stewards forgot a cancellation or a carried motion, though the peers were running

Status: fixed. It was part of [stewards-472](stewards-472.md).

**Found by.** It was admitted before, as `K3` and `K4`.

**How it showed.** In an idle network, an invitation was cancelled, and every steward was then restored or excused. The invitation admitted a collection, and nothing reported it. That broke P72.

**Cause.** Peers bear witness only to epochs, and such a decision makes none.

**Fix.** After a cancellation, or a vote that closes a motion, the stewards have an epoch made by stamping a root of their own. That needs no new rule of the ledger. They do not while a raise of the level waits ([stewards-841](stewards-841.md)).
Each sends the epoch to up to 64 live peers in `ShowCouncil`, and repeats that once in a lease until most have taken it. One honest peer that holds it stops the backups. A steward waits for the first attempt before it answers the operator's command.

**Cost.** Up to one epoch for each steward and decision. The command takes four more blocks and a round trip to the peers, and waits up to 4 s at a steward if most peers do not answer. Peers of earlier releases refuse the message.
If every steward is restored from before such a decision or excused with `--without`, the ledger stays stopped until a newer copy is found, as it already did after any write.

**Test.** `TestAPeerGivesAwayBackupsFromBeforeAnOperatorsDecision` in `internal/steward`.
