# stewards-901: A larger `--max-disk` does not end a full peer's wait where its invitation caps its capacity

Status: fixed.

**Found by.** An independent test of level 6, on the real programs. No release has it.

**How it showed.** A peer that had filled twice went from 16MB to 1GB under an invitation for 31MB. It got a seat only after the whole wait of [stewards-467](stewards-467.md).

**Cause.** The ledger looked for a doubling of the capacity that the invitation caps. By default, a limit of over 16 GiB could never double.

**Fix.** It compares the peer's own claims. Seats are still dealt by the capped capacity.

**Cost.** A claim is the lesser of `--max-disk` and what the uplink carries in six hours. So a larger disk ends no wait where the uplink sets the claim, or where there is no `--max-disk`. A restart forgets the uplink's speed, so it can end the wait of a peer that claimed under half its disk.

**Test.** `TestADoubledLimitEndsAFullPeersWaitWhateverItsInvitationSays` in `internal/protocol/steward/ledger`.
