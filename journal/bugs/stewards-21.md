# stewards-21: After the stewards' clocks leap, retired members have longer to backdate a proof

Status: open. One fix was tried, and did more harm.

**How it showed.** A charter that is issued while the stewards' clocks are years ahead expires years ahead. After a real outage of over 42 hours, stamps are dated early by its length for a week. In that time the writer and t former members could make a proof that verifies as anchored.

**Cause.** The ledger cannot tell a clock that has been set wrong from one that has been put right, or from time that passed while the stewards were off. In all three its only evidence is that half of the stewards' clocks have leapt. It hedges: new charters last by the later time, and stamps go by the earlier one for half a charter's life.

**Fix.** None. We let charters expire by the ledger's date alone. If the leap is true, every new proof is then made under an expired charter, and `TestNoStepOfTheClocksMovesASeatOrSpoilsADate` fails. To date stamps by the leap at once would cost every honest proof that waits for its stamp its anchor for good. An expiry is signed and checked offline, so it cannot be taken back later. An independent review found no safe fix either.

**Cost.** None.

**Test.** `TestWrongClocksAndLongOutagesGiveRetiredMembersNoMoreTime` in `internal/protocol/ledger`, marked as expected to fail.

**Meanwhile.** It takes a writer and five former members of one cohort, after half of the stewards' clocks were far ahead or all were off for days; keep the stewards' clocks right, and export stamped proofs of what matters.
