# stewards-21: After the stewards' clocks leap, retired members have longer to backdate a proof

Status: open. It has been narrowed by [stewards-32](stewards-32.md), and no fix of the rest is possible.

**Found by.** The review from outside of `b1b6fac` listed it, among what the documents had already admitted. Who first found it was not recorded.

**How it showed.** A charter that is issued while the clocks of half the stewards and of most live peers are years ahead expires years ahead. The stewards' clocks alone are enough if they stay wrong until the ledger takes no peer for live. After a real outage of over 42 hours, stamps are dated early by its length for a week. In that time the writer and t former members could make a proof that verifies as anchored.

**Cause.** The ledger cannot tell a clock that has been set wrong from one that has been put right, or from time that passed while the stewards were off. In all three its only evidence is that half of the stewards' clocks, and most peers', have leapt. It hedges: new charters last by the later time, and stamps go by the earlier one for half a charter's life.

**Fix.** None. We let charters expire by the ledger's date alone. If the leap is true, every new proof is then made under an expired charter, and `TestNoStepOfTheClocksMovesASeatOrSpoilsADate` fails. To date stamps by the leap at once would cost every honest proof that waits for its stamp its anchor for good. An expiry is signed and checked offline, so it cannot be taken back later. An independent review found no safe fix either, and a second agrees.

A bound on how far one block may move the expiry is the same fix. When all clocks have leapt, the ledger gets the same transactions whether they are right or wrong, and the two tests want opposite expiries for them. The only other evidence is the peers' clocks, which is now used. A shorter wait before stamps follow a leap would narrow the second case and never close it, since an honest proof from before the outage and a backdated one look alike. It would also let clocks that are wrong for that shorter time put the date years ahead for good.

To wait for the peers even when none is live would keep expired invitations valid for as long, after an outage that is true.

**Cost.** None.

**Test.** `TestWrongClocksAndLongOutagesGiveRetiredMembersNoMoreTime` in `internal/protocol/ledger`, marked as expected to fail.

**Meanwhile.** It takes a writer and five former members of one cohort, after the clocks of half the stewards and most running peers were far ahead, or all stewards were off for days; keep the stewards' clocks right, and export stamped proofs of what matters.
