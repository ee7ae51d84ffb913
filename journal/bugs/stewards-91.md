# stewards-91: Once the stewards had been restored or replaced, a peer's old backup passed for a crash

Status: fixed.

**Found by.** A trial of the operator's tools, on the real programs.

**How it showed.** Seven peers were backed up, saved more, and were stopped. Meanwhile the stewards were restored from their keys, or replaced, one at a time as the guide says. The peers then started from their backups, and none took a new id. A new reader's `get --strict` gave the older revision as fresh and without a gap, a saved block was "no such block", and the verdict was `ok`. That broke P11 and P51, and with so many peers also P5, P76 and P79.

**Cause.** The marks were only in each steward's own file. A restored steward or a newcomer started with none and never fetched them, and a peer that is down cannot say its mark again. Such a steward told a backup that it had heard of nothing later, and the peer counted that. The peer's signature was not saved either, so one steward that did remember, but had restarted, was outvoted.

**Fix.** The signature is saved with the mark. A steward that starts asks the others for their marks with the new message `ListMarks`, and has not caught up until it has those of a quorum, itself included. It waits a quarter of a heartbeat more for the rest, and then goes on asking them in the background.
It takes a mark only for the store that the ledger names, and only if the peer's signature verifies, or if more stewards than can be lying have at least that number, as they may from older files. So a liar can neither make an honest steward repeat an invented mark, nor flush out a true one, nor add peers that the ledger does not have.

**Cost.** Version 5 of the protocol has two more messages. The file `marks` goes from version 1 to 3, and about doubles in size; version 1 still opens. At 40,000 peers a steward that starts fetches under 5 MB from each of the others, in pages of 2,048 marks, and checks at most one signature for each peer and steward in a try (calculated). It does not catch up while it cannot reach a quorum on their port for peers, and catches up a quarter of a heartbeat later if one steward hangs.
A trial found one more cost. Stewards of earlier commits of version 5, none of which was released, cannot answer the new request. So those must be upgraded together: one that is upgraded alone does not catch up, and with two, writes stop until a third has followed.
Stewards that lose their folders together can only pass on what some steward still has. If they are a quorum by themselves, they may answer a peer before they have heard from that one, so the guide now has its `marks` copied with its ledger.

**Test.** `TestStewardsThatWereRestoredOneAtATimeGiveABackupAway`, `TestANewcomerGivesABackupAway` and `TestARestoredStewardDoesNotGoByOneLiarsMarks` in `internal/steward`. `TestAStewardRepeatsNoMarkOnALiarsWord`, `TestMarksComeInPagesOfBoundedSizeAndNumber` and `TestAFileOfMarksKeepsTheSignaturesAndAnEarlierOneStillOpens` in `internal/protocol/steward/stewardship`.
