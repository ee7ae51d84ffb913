# outside-210: The test of a two-faced member sometimes chose a liar that was about to lose its seat

Status: fixed. The test was wrong, and the system was not.

**Found by.** CI, in `TestAMemberThatServesOnlyTheAddressesItKnowsIsReported`.

**How it showed.** Nobody reported the liar in two minutes. In 38 more runs that happened twice. In just those two, the liar had lost its seat; in the others it was reported after 13 to 29 s.

**Cause.** The test took the first member. If that had two seats, the ledger could give this one to a peer that had none, twelve seconds after the founding. The liar was then no member, so nobody audited it for that block.

**Fix.** The liar is now a member that has no other seat, which the ledger never takes for the sake of balance. The lie, the network, the limit and what is required are the same, and other seats still move during the test.

**Cost.** None.

**Test.** That test, in `e2e/household`, with `-household`.
