# stewards-1200: One lying steward can have an invitation admit that expired while the stewards were off

Status: fixed from level 7. It is what [stewards-347](stewards-347.md) had left.

**Found by.** A reading of the code.

**How it showed.** In a test, three stewards' clocks are past the invitation's expiry, and the ledger has yet to follow them. The fourth steward hands the admission in, and it is applied. That breaks P72.

**Cause.** The running time stands still in an outage, and the ledger learns of that only from the stewards' reports of their clocks. Until then only the steward that is asked checks the expiry.

**Fix.** The steward that is handed such a transaction asks the others to sign that its invitation has not expired by their clocks. From level 7 it counts only with the signatures of more stewards than can lie. Each names the transaction, so a liar can keep them only for a newcomer that it could have had admitted in time.

**Other options.** Stewards could also report a leap that the peers have yet to bear out, but a liar's block can come before any report.
They could refuse to vote for such a block, but one that some have locked on and others refuse from then on would stop the ledger for good.

**Cost.** One round trip among the stewards, and about 200 bytes in the block with a council of four, for each use of an invitation that expires. Over a third of the stewards must have clocks by which it has not expired, where one was enough.

**Test.** `TestOneStewardCannotHandInAnInvitationThatExpiredInAnOutage` and `TestAnInvitationThatExpiresAdmitsOnlyOnTheWordOfAnHonestSteward` in `internal/steward`.
